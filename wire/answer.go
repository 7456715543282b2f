package wire

import "encoding/binary"

// Stub stands for an answer that has been encoded, and holds none of its content. It has the
// answer's kind and ID, and for payloads their PlainBytes. Any other message stands for itself.
func Stub(answer Message) Message {
	switch m := answer.(type) {
	case *Payloads:
		return &Payloads{ID: m.ID, shedBytes: m.PlainBytes()}
	case *Headers:
		return &Headers{ID: m.ID}
	case *Snapshot:
		return &Snapshot{ID: m.ID}
	}
	return answer
}

// Excerpt is some of an answer's encoding. Its sender passes it to the transport, and its
// receiver sees only the whole answer, so it is no part of the protocol.
type Excerpt struct {
	Answer       Message // its Stub
	Size, Offset int     // of the whole encoding, and of Bytes in that
	Bytes        []byte  // at least two
}

// Last reports whether the answer ends with this excerpt.
func (e Excerpt) Last() bool { return e.Offset+len(e.Bytes) == e.Size }

// AnswerID is the ID of a message of the bulk stream, or zero for any other.
func AnswerID(answer Message) uint64 {
	switch m := answer.(type) {
	case *Payloads:
		return m.ID
	case *Headers:
		return m.ID
	case *Snapshot:
		return m.ID
	}
	return 0
}

// IsAnswer reports whether messages of the kind answer a request in the bulk stream.
func (k Kind) IsAnswer() bool { return k == KindPayloads || k == KindHeaders || k == KindSnapshot }

// BegunAnswerID is AnswerID for the first bytes of an encoding. It is zero if they do not begin with the ID.
func BegunAnswerID(head []byte) uint64 {
	const idTag = 1 << 3 // field 1, a varint
	if len(head) < 2 || !Kind(head[0]).IsAnswer() || head[1] != idTag {
		return 0
	}
	id, _ := binary.Uvarint(head[2:])
	return id
}
