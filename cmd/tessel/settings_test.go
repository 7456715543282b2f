package main

import (
	"io"
	"os"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/tessel-network/tessel/internal/cli"
)

func TestASettingIsRefusedWithItsLineByTheNodeAndByConfigAlike(t *testing.T) {
	s := newShell(t)
	s.launchNetwork()
	for text, want := range map[string]string{
		`upload-limit = "40Mb"`:            "bytes, not bits",
		`upload-limit = "40Mbit"`:          "bytes, not bits",
		`upload-limit = "40 mbps"`:         "bytes, not bits",
		`upload-limit = 40`:                "at least 64kB",
		`upload-limit = 0.5`:               "such as 500MB",
		`memory = "512m"`:                  "such as 500MB",
		`history = 100.000`:                "with a dot",
		`state-history = 43.000`:           "with a dot",
		`upload-limit = "5.000kB"`:         "thousands",
		"history =\u00a0100":               "the character U+00A0",
		"history\u00a0= 100":               "the character U+00A0",
		`history = “all”`:                  "U+201C '“'",
		`memory = 512`:                     "at least 32MiB",
		"[datadir]\npath = '/x'":           "is no table",
		`datadir.path = "/x"`:              "is no table",
		`datadir = true`:                   "text in quotes",
		`datadir = 2027-01-01`:             "no date",
		`datadir = "$HOME/data"`:           "expanded",
		"[peers]\nmax-peers = 9":           "unknown setting",
		`rpc = ""`:                         "is empty",
		`rpc = false`:                      "text in quotes",
		`rpc = "7341"`:                     "like 127.0.0.1:7341",
		`rpc = "127.0.0.1:"`:               "like 127.0.0.1:7341",
		`submit = "http://127.0.0.1:7342"`: "like 127.0.0.1:7341",
		`metrics = "127.0.0.1:7341"`:       "cannot both",
		`metrics = "127.0.0.1:7340"`:       "cannot both",
		`allow-net = [""]`:                 "none of them empty",
		`bootstrap = [["a"]]`:              "list of texts",
		`bootstrap = ["a"]`:                "bad peer address",
		`pin = ["/dnsaddr/example.org"]`:   "cannot pin",
		`listen = "0.0.0.0:7340"`:          "write it like",
		`advertise = "/ip4/0.0.0.0/tcp/1"`: "cannot advertise",
		`forward = "http://a/x http://b"`:  "not a URL",
		`forward = ["http://a:99999"]`:     "not a URL",
		`max-peers = 3`:                    "at least 8",
		`max-head-age = 60`:                "unit",
		`hidden = true`:                    "pinned peer",
		`group-file = "none"`:              "group file",
		`asmap = "genesis.json"`:           "not an asmap",
	} {
		s.write("t.toml", "# A comment.\ngenesis = 'genesis.json'\n"+text+"\n")
		s.expect("config -c t.toml", "error: ", want, "t.toml:3")
		if t.Failed() { // or a node would start
			t.Fatal("with", text)
		}
		s.expect("node -c t.toml", "error: ", want, "t.toml:3")
	}
	s.expect("config --genesis none.json", "error: reading the genesis")
	t.Setenv("TESSEL_DATADIR", `"/data"`) // as Docker reads it from a file of variables
	s.expect("config", "error: TESSEL_DATADIR", "quotes")
}

func TestSettingsAreReadAsPeopleWriteThem(t *testing.T) {
	s := newShell(t)
	t.Setenv("TESSEL_ALLOW_NET", "10.0.0.0/8, ::1/128,\r")
	t.Setenv("TESSEL_MEMORY", "2Gi")
	s.expect("config --upload-limit 5M --submit off --metrics off", `allow-net = ["10.0.0.0/8", "::1/128"]`, `memory = "2GiB"`, `upload-limit = "5MB"`)
	s.expect("config --memory 512mb --rpc=", `memory = "512MB"`, `rpc = "off"`)
}

func TestALeadingZeroDoesNotMeanOctal(t *testing.T) {
	s := newShell(t)
	t.Setenv("TESSEL_STATE_HISTORY", "01000")
	s.expect("config --max-peers 090", `state-history = "1000"`, `max-peers = "90"`)
	key := strings.TrimSpace(s.run("keygen key"))
	s.expect("genesis --chain-id 010 --sequencer "+key+" --finality "+key, `"chainId": 10`)
}

func TestFilesAreReadAsEditorsSaveThem(t *testing.T) {
	s := newShell(t)
	s.launchNetwork()
	genesis, err := os.ReadFile("genesis.json")
	s.check(err)
	files := map[string]string{"genesis.json": string(genesis), "groups": "10.0.0.0/8 ours\n", "t.toml": "history = 5\ngenesis = 'genesis.json'\ngroup-file = 'groups'\n"}
	for _, save := range []func(string) (string, error){
		unicode.UTF8BOM.NewEncoder().String,
		unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String,
	} {
		for name, text := range files {
			saved, err := save(strings.ReplaceAll(text, "\n", "\r\n"))
			s.check(err)
			s.write(name, saved)
		}
		s.expect("config -c t.toml", `history = "5"  # from t.toml:1`)
	}
}

func TestTheImagesVariablesGiveWayToASettingsFile(t *testing.T) {
	dockerfile, err := os.ReadFile("../../Dockerfile")
	s := newShell(t)
	s.check(err)
	for word := range strings.FieldsSeq(string(dockerfile)) {
		if name, value, ok := strings.Cut(word, "="); ok && strings.HasPrefix(name, "TESSEL_") {
			t.Setenv(name, value)
		}
	}
	s.expect("config", `rpc = "0.0.0.0:7341"`, `datadir = "/data"`)
	s.write("t.toml", "rpc = 'off'\ndatadir = '/other'\n")
	s.expect("config -c t.toml", `rpc = "off"`, `datadir = "/other"`)
}

func TestNoCommandPrintsThePasswordOfAURL(t *testing.T) {
	s := newShell(t)
	for _, command := range []string{"status", "doctor", "doctor --json", "peers", "config"} {
		if said := s.run(command + " --rpc http://me:secret@127.0.0.1:1"); strings.Contains(said, "secret") || !strings.Contains(said, "127.0.0.1:1") {
			t.Errorf("tessel %s said: %s", command, said)
		}
	}
}

func TestASnapshotInASettingsFileIsAPathLikeTheOthersUnlessItIsAURL(t *testing.T) {
	s := newShell(t)
	s.launchNetwork()
	s.write("etc/t.toml", "datadir = 'data'\nsnapshot = 'http://127.0.0.1:1/first.state'\n")
	s.expect("config -c etc/t.toml", `snapshot = "http://127.0.0.1:1/first.state"`)
	s.write("etc/t.toml", "datadir = 'data'\nsnapshot = 'first.state'\n")
	s.expect("config -c etc/t.toml", "error: ", "etc/first.state", "t.toml:2")
	for _, command := range []string{"config", "node"} {
		line := command + " -c etc/t.toml --genesis genesis.json --rpc off --listen /ip4/127.0.0.1/udp/0/quic-v1 --allow-net 127.0.0.0/8"
		err := program.Run(t.Context(), new(commands), strings.Fields(line), io.Discard, &cli.LogWriter{Out: os.Stderr})
		if code, _ := program.Classify(err); code != cli.ExitSettings {
			t.Errorf("tessel %s exits with %d: %v", command, code, err)
		}
	}
}

func TestAMisspeltVariableIsAnErrorAndAnotherProgramsIsNot(t *testing.T) {
	for name, right := range map[string]string{
		"CONFGI": "CONFIG", "RCP": "RPC", "HISTROY": "HISTORY", "history": "HISTORY", "DEFAULT_HISTOR": "DEFAULT_HISTORY", "DATA_DIR": "DATADIR", "PINS": "PIN", "ALLOW-NET": "ALLOW_NET",
		"PID": "", "BIN": "", "HOME": "", "VERSION": "", "PORT": "", "RPC_PORT": "", "SERVICE_HOST": "", "PORT_7340_UDP_ADDR": "",
	} {
		t.Run(name, func(t *testing.T) {
			s := newShell(t)
			t.Setenv("TESSEL_"+name, "all")
			if right == "" {
				s.expect("config", "# The variable TESSEL_"+name+" is set")
				return
			}
			s.expect("config", "error: TESSEL_"+name, "rename it to TESSEL_"+right+",")
			s.expect("node", "error: TESSEL_"+name, "rename it to TESSEL_"+right+",")
		})
	}
}
