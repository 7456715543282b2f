package wire

import (
	"bytes"
	"context"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/bufbuild/protocompile"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"
)

const schemaPath = "../docs/protocol/tessel.proto"

// schema pairs each kind with the message of its name in the published file.
func schema(t testing.TB) map[Kind]protoreflect.MessageDescriptor {
	compiler := protocompile.Compiler{Resolver: &protocompile.SourceResolver{}, SourceInfoMode: protocompile.SourceInfoStandard}
	files, err := compiler.Compile(context.Background(), schemaPath)
	if err != nil {
		t.Fatal(err)
	}
	messages := map[Kind]protoreflect.MessageDescriptor{}
	for kind, spec := range specs {
		if spec.New == nil {
			continue
		}
		name := reflect.TypeOf(spec.New()).Elem().Name()
		messages[Kind(kind)] = files[0].Messages().ByName(protoreflect.Name(name))
		if messages[Kind(kind)] == nil {
			t.Fatalf("%s lacks the message %s", schemaPath, name)
		}
	}
	return messages
}

// example has the protobuf library encode a message with every field set.
func example(t testing.TB, kind Kind, d protoreflect.MessageDescriptor) []byte {
	b, err := proto.MarshalOptions{Deterministic: true}.MarshalAppend([]byte{byte(kind)}, filled(d))
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func filled(d protoreflect.MessageDescriptor) *dynamicpb.Message {
	m := dynamicpb.NewMessage(d)
	for i := range d.Fields().Len() {
		f := d.Fields().Get(i)
		if strings.HasPrefix(d.ParentFile().SourceLocations().ByDescriptor(f).TrailingComments, " in place of") {
			continue // it excludes other fields, and has a test of its own
		}
		if f.IsList() {
			m.Mutable(f).List().Append(valueFor(f))
			m.Mutable(f).List().Append(valueFor(f))
		} else {
			m.Set(f, valueFor(f))
		}
	}
	return m
}

func valueFor(f protoreflect.FieldDescriptor) protoreflect.Value {
	switch f.Kind() {
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(true)
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOfUint32(uint32(f.Number()))
	case protoreflect.Uint64Kind:
		return protoreflect.ValueOfUint64(1<<63 + uint64(f.Number()))
	case protoreflect.Sint64Kind:
		return protoreflect.ValueOfInt64(-int64(f.Number()))
	case protoreflect.MessageKind:
		return protoreflect.ValueOfMessage(filled(f.Message()))
	}
	return protoreflect.ValueOfBytes(bytesLike(f.ParentFile().SourceLocations().ByDescriptor(f).TrailingComments))
}

// bytesLike makes what the comment after a bytes field starts by describing.
func bytesLike(comment string) []byte {
	comment, size := strings.TrimSpace(comment), 64
	v := newVectorChain()
	switch {
	case strings.HasPrefix(comment, "signed header"):
		return v.block.Header.Encode()
	case strings.HasPrefix(comment, "encoded chunk"):
		return v.segments[0].Chunk(5).Encode()
	case strings.HasPrefix(comment, "certificate"):
		return v.certificate.Encode()
	}
	for prefix, n := range map[string]int{"hash": 32, "endpoint": 6, "address": 38} {
		if strings.HasPrefix(comment, prefix) {
			size = n
		}
	}
	var stated int
	if _, err := fmt.Sscanf(comment, "%d bytes", &stated); err == nil {
		size = stated
	}
	return bytes.Repeat([]byte{0x7f}, size)
}

func TestTheSchemaAndTheCodeEncodeAlike(t *testing.T) {
	for kind, d := range schema(t) {
		theirs := example(t, kind, d)
		m, err := Decode(bytes.Clone(theirs))
		if err != nil {
			t.Errorf("%s: %v", d.Name(), err)
		} else if ours := Append(nil, m); !bytes.Equal(ours, theirs) {
			t.Errorf("%s:\nthe schema gives %x\nand the code     %x", d.Name(), theirs, ours)
		}
		stream := [Streams]string{"control", "live", "bulk"}[kind.Stream()]
		if comment := d.ParentFile().SourceLocations().ByDescriptor(d).LeadingComments; !strings.HasPrefix(comment, fmt.Sprintf(" %d, %s", kind, stream)) {
			t.Errorf("%s is kind %d in the %s stream, and the schema says %q", d.Name(), kind, stream, comment)
		}
	}
}

// No field is of fixed width, so the code skips one only if it does not know it.
func TestFieldsThatTheSchemaLacksAreSkipped(t *testing.T) {
	for kind, d := range schema(t) {
		for n := Number(d.Fields().Len() + 1); n < 32; n++ {
			b := protowire.AppendFixed32(protowire.AppendTag(example(t, kind, d), n, protowire.Fixed32Type), 1)
			if _, err := Decode(b); err != nil && d.Fields().ByNumber(n) == nil {
				t.Errorf("%s: the schema lacks field %d: %v", d.Name(), n, err)
				break
			}
		}
	}
}
