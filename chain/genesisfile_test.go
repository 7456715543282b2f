package chain

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"
)

var handWritten = fmt.Sprintf(`{"chainId": 7,
"block0": {"time": 5},
"sequencers": [{"fromHeight": 1, "publicKey": "0x%064x"}],
"finalityKey": "0x%064x"}`, 1, 2)

func TestAGenesisFileThatCouldBeReadAsAnotherChainIsRefused(t *testing.T) {
	for _, c := range [][3]string{
		{`"block0": {"time": 5},`, ``, "block0.time is missing"},
		{`{"time": 5}`, `{}`, "block0.time is missing"},
		{`{"time": 5}`, `null`, "block0.time is missing"},
		{`"time": 5`, `"time": null`, "block0.time is missing"},
		{`"block0"`, `"chainId": 8, "block0"`, `line 2: "chainId" is given twice`},
		{`"block0"`, `"ChainID": 8, "block0"`, `line 2: "ChainID" is given twice`},
		{`"time": 5`, `"time": 5, "time": 6`, `line 2: "time" is given twice`},
		{`"fromHeight": 1`, `"fromHeight": 1, "fromHeight": 0`, `line 3: "fromHeight" is given twice`},
		{`2"}`, "2\"}\n}", "line 5: text follows"},
		{`2"}`, `2"}]`, "line 4: text follows"},
		{`2"}`, `2"`, "lacks its last }"},
		{`"time": 5`, "\"time\":\u00a05", "line 2: the character U+00A0 is not allowed"},
		{`"time"`, `“time”`, "line 2: the character U+201C '“'"},
		{`"time": 5`, `"time": "5"`, "line 2: block0.time must be a whole number"},
		{`"block0"`, `"maxFinalAge": 86400, "block0"`, "maxFinalAge must be text in quotes"},
		{`"block0"`, `"maxFinalAge": "1 day", "block0"`, "not a duration such as 24h"},
		{`"block0"`, `"maxFinalAge": "-1h", "block0"`, "cannot be negative"},
	} {
		if _, err := ParseGenesis([]byte(strings.Replace(handWritten, c[0], c[1], 1))); !strings.Contains(fmt.Sprint(err), c[2]) {
			t.Errorf("with %s it gives: %v", c[1], err)
		}
	}
}

func TestATimeOfZeroNamesTheChainThatAFileWithoutOneBegan(t *testing.T) {
	var misread Genesis
	if err := json.Unmarshal([]byte(strings.Replace(handWritten, `"block0": {"time": 5},`, "", 1)), &misread); err != nil {
		t.Fatal(err)
	}
	g, err := ParseGenesis([]byte(strings.Replace(handWritten, `"time": 5`, `"time": 0`, 1)))
	if err != nil || g.Network() != misread.Network() {
		t.Fatal("it is another chain:", err)
	}
}

func TestMaxFinalAgeIsNoPartOfTheNetworksIdentity(t *testing.T) {
	plain, _ := ParseGenesis([]byte(handWritten))
	for text, want := range map[string]time.Duration{"24h": 24 * time.Hour, "1h30m": 90 * time.Minute, "10m": 10 * time.Minute, "1m30s": 90 * time.Second} {
		g, err := ParseGenesis([]byte(strings.Replace(handWritten, "{", `{"maxFinalAge": "`+text+`",`, 1)))
		if err != nil || time.Duration(g.MaxFinalAge) != want || g.Network() != plain.Network() || g.KeysHash() != plain.KeysHash() {
			t.Fatalf("%s gives %v, %v", text, g, err)
		}
		if written, _ := json.Marshal(g); !strings.Contains(string(written), `"maxFinalAge":"`+text+`"`) {
			t.Errorf("%s is written as %s", text, written)
		}
	}
}
