package main

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestARecordIsMadeAndSignedWithNoNode(t *testing.T) {
	s := newShell(t)
	for _, name := range strings.Fields("s f r1 r2 r3 s2 f2") {
		s.run("keygen " + name)
	}
	s.expect("genesis --chain-id 7 --sequencer s --finality f --rules-key r1 --rules-key r1", "listed twice")
	s.expect("genesis --chain-id 7 --sequencer s --finality f --rules-key r1 --rules-threshold 2", "must be from 1 to 1")
	s.write("plain.json", s.run("genesis --chain-id 7 --sequencer s --finality f"))
	s.write("other.json", s.run("genesis --chain-id 8 --sequencer s --finality f --rules-key r1"))
	s.write("g.json", s.run("genesis --chain-id 7 --sequencer s --finality f --rules-key r1 --rules-key r2 --rules-key r3"))
	s.expect("rules new --genesis plain.json --after none", "lists no rules keys")
	s.expect("rules new --genesis g.json --after none --sequencer s2", "give HEIGHT:KEY")

	zeros := "0x" + strings.Repeat("00", 32)
	s.expect("genesis --chain-id 7 --sequencer s --finality f --rules-key "+zeros, zeros+" is a point of small order")
	s.expect("rules new --genesis g.json --after none --sequencer 90:"+zeros, "small order")

	s.write("1.json", s.run("rules new --genesis g.json --after none --sequencer 90:s2 --finality f2"))
	for _, key := range []string{"r1", "r1", "s"} {
		s.expect("rules sign 1.json --key "+key, "record 1 of chain 7", "from height 90", "signed by")
	}
	s.expect("rules show 1.json --genesis g.json", "signed by 1 of the genesis file's rules keys, and needs 2")
	s.expect("rules sign 1.json --key r3")
	s.expect("rules show 1.json --genesis g.json", "no certificate of that key")
	block := "5:0x" + strings.Repeat("ab", 32)
	s.expect("rules sign 1.json --key f --certify "+block, "needs the record's finality key")
	s.expect("rules sign 1.json --key f2 --certify "+block, "certificate   for "+block)
	s.expect("rules show 1.json --genesis g.json", "Enough of")
	s.expect("rules show 1.json --genesis other.json", "for another network")

	s.write("published.json", s.run("rules show 1.json --genesis g.json --as-genesis"))
	s.write("unsigned.json", s.run("rules new --genesis g.json --after none --sequencer 90:s2 --finality f2"))
	s.expect("rules show unsigned.json --genesis published.json", "too few of its rules keys")
	s.expect("rules new --genesis published.json --after none --number 1", "must be above 1")
	s.write("2.json", s.run("rules new --genesis g.json --after 1.json --sequencer 80:s2"))
	if shown := s.run("rules show 2.json"); !strings.Contains(shown, "record 2") || !strings.Contains(shown, "from height 80") || strings.Contains(shown, "from height 90") {
		t.Errorf("the next record is:\n%s", shown)
	}

	s.write("large.json", strings.Repeat(" ", 1<<20))
	s.expect("rules show large.json", "too large")
	for _, command := range []string{"config", "node --listen /ip4/127.0.0.1/udp/0/quic-v1 --rpc off --allow-net 127.0.0.0/8"} {
		s.expect(command+" --genesis g.json --datadir data --rules 2.json", "--rules: the rules record is refused")
		s.expect(command+" --genesis g.json --datadir data --rules absent.json", "--rules: reading the rules record")
	}
	s.expect("config --datadir g.json", "error: ", "is not a directory")
	s.expect("config --admin-socket g.json", "error: ", "is not a socket")
}

func TestANodeReadsItsRecordFromNoAddressOutsideAllowNet(t *testing.T) {
	s := newShell(t)
	s.run("keygen k")
	s.write("g.json", s.run("genesis --chain-id 7 --sequencer k --finality k --rules-key k"))
	outside := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Error("it has asked a server outside the range") }))
	defer outside.Close()
	listener, err := net.Listen("tcp", "127.0.0.2:0")
	if err != nil {
		t.Skip("this machine has one loopback address:", err)
	}
	inside := &httptest.Server{Listener: listener, Config: &http.Server{Handler: http.RedirectHandler(outside.URL, http.StatusFound)}}
	inside.Start()
	defer inside.Close()
	for _, url := range []string{outside.URL, inside.URL} {
		s.expect(fmt.Sprint("node --genesis g.json --datadir data --allow-net 127.0.0.2/32 --rules ", url), "outside --allow-net")
	}
}
