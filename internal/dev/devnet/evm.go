package devnet

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer/group"
)

const (
	// EVMChainID is that of geth's own development chain.
	EVMChainID = 1337
	// EVMPorts is how many an Ethereum devnet uses after the one for wallets.
	EVMPorts = sitePorts * (1 + 5)
)

// Each site stands for a machine: site 0 is the provider's, and the others are the signers'. It has these ports.
const (
	peerPort = iota
	rpcPort
	submitPort
	enginePort
	httpPort
	wsPort
	inboxPort
	metricsPort
	groupPort // and the next
	sitePorts = groupPort + 2
)

// evm is an Ethereum chain of the shipped programs and a stock geth, as docs/ethereum-chain.md sets one up.
type evm struct {
	*devnet
	port      int
	bootstrap []string
}

// EVMDescription is DIR/devnet.json of an Ethereum devnet.
type EVMDescription struct {
	URL       string          `json:"url"` // for wallets
	Genesis   string          `json:"genesis"`
	Ethereum  string          `json:"ethereum"`
	Bootstrap []string        `json:"bootstrap"`
	Forward   []string        `json:"forward"`
	Processes map[string]Node `json:"processes"`
}

// RunEVM is Run for an Ethereum chain. Program is tessel-signer, and ethereum is the genesis of a new chain's geths.
func RunEVM(ctx context.Context, cfg Config, port int, ethereum []byte) error {
	for _, program := range []string{"tessel", "tessel-engine", "geth"} {
		if _, err := exec.LookPath(program); err != nil {
			return fmt.Errorf("%s is not on the PATH; docs/ethereum-chain.md says how to install it", program)
		}
	}
	dir, err := openDirectory(cfg.Dir, cfg.Fresh)
	if err != nil {
		return err
	}
	defer dir.close()
	for p := port; p <= port+sitePorts*(1+cfg.Signers); p++ {
		if !canListen(fmt.Sprint("127.0.0.1:", p)) {
			return fmt.Errorf("port %d is in use: choose another --port", p)
		}
	}
	e := &evm{devnet: &devnet{Config: cfg, dir: dir, ports: ports{aliases: canListen("127.10.0.1:0")}}, port: port}
	defer e.stopChildren()
	err = e.prepare(ctx, ethereum)
	if err == nil {
		err = e.start(ctx)
	}
	if err == nil {
		<-ctx.Done()
	} else if ctx.Err() == nil {
		return err
	}
	return nil
}

func (e *evm) at(site, port int) string  { return fmt.Sprint("127.0.0.1:", e.portOf(site, port)) }
func (e *evm) portOf(site, port int) int { return e.port + 1 + site*sitePorts + port }

// prepare makes a new chain's keys and files. The Tessel genesis comes last, and shows that all are there.
func (e *evm) prepare(ctx context.Context, ethereum []byte) error {
	path := e.dir.path
	if exists(path("genesis.json")) {
		if !exists(path("ethereum.json")) || !exists(path("keys", fmt.Sprint("member", e.Signers, ".key"))) || exists(path("keys", fmt.Sprint("member", e.Signers+1, ".key"))) {
			return fmt.Errorf("the devnet in %s is of another kind, or has another number of signers: choose another --dir, or discard it with --fresh", e.Dir)
		}
		return nil
	}
	if _, err := e.dir.makeRulesKeys(); err != nil {
		return err
	}
	secret := make([]byte, 32)
	rand.Read(secret)
	err := errors.Join(os.WriteFile(path("ethereum.json"), ethereum, 0o644), os.WriteFile(path("keys", "jwt.hex"), fmt.Appendf(nil, "%x", secret), 0o600),
		os.Mkdir(path("keys", "sequencer"), 0o700), os.Mkdir(path("keys", "finality"), 0o700))
	keys := []string{path("keys", "sequencer", "first.key"), path("keys", "finality", "first.key")}
	for i := range e.Signers {
		keys = append(keys, path("keys", fmt.Sprint("member", i+1, ".key")))
	}
	for _, key := range keys {
		_, keyErr := seal.GenerateKey(key)
		err = errors.Join(err, keyErr)
	}
	for site := 0; site <= e.Signers && err == nil; site++ {
		_, err = output(ctx, "geth", "init", "--datadir", path("nodes", fmt.Sprint("geth", site)), "--state.scheme", "hash", path("ethereum.json"))
	}
	if err != nil {
		return err
	}
	genesis, err := output(ctx, "tessel", "genesis", "--chain-id", fmt.Sprint(EVMChainID), "--sequencer", keys[0], "--finality", keys[1], "--max-final-age", "0",
		"--rules-key", path("keys", "rules0.key"), "--rules-key", path("keys", "rules1.key"), "--rules-key", path("keys", "rules2.key"))
	if err != nil {
		return err
	}
	return os.WriteFile(path("genesis.json"), genesis, 0o644)
}

func output(ctx context.Context, program string, args ...string) ([]byte, error) {
	out, err := exec.CommandContext(ctx, program, args...).Output()
	if failed, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s %s failed: %s", program, args[0], bytes.TrimSpace(failed.Stderr))
	}
	return out, err
}

func (e *evm) start(ctx context.Context) error {
	var inboxes, members []string
	for site := 1; site <= e.Signers; site++ {
		key, err := seal.ReadKey(e.memberKey(site))
		if err != nil {
			return err
		}
		inboxes, members = append(inboxes, "http://"+e.at(site, inboxPort)), append(members, fmt.Sprintf("%#x@%s", key.Public(), e.at(site, groupPort)))
	}
	for site := range e.Signers + 1 {
		if err := errors.Join(e.startGeth(site), e.startNode(ctx, site, inboxes)); err != nil {
			return err
		}
	}
	for site := 1; site <= e.Signers; site++ {
		if err := e.startSigner(site, members); err != nil {
			return err
		}
	}
	wallets, signers := fmt.Sprint("127.0.0.1:", e.port), e.dir.path("signers", "signer1", "group")
	if e.Signers == 1 {
		signers = e.dir.path("signers", "signer1", "journal")
	}
	err := errors.Join(
		e.run("engine0", wallets, "", "tessel-engine", "--node", e.at(0, rpcPort), "--engine", e.at(0, enginePort), "--jwt-secret", e.dir.path("keys", "jwt.hex"),
			"--http", e.at(0, httpPort), "--ws", e.at(0, wsPort), "--listen", wallets),
		e.run("watcher", e.at(0, metricsPort), e.dir.path("signers", "watcher"), e.Program, "finalize", "--genesis", e.dir.path("genesis.json"), "--keys", e.dir.path("keys", "finality"),
			"--dir", e.dir.path("signers", "watcher"), "--node", e.at(1, submitPort), "--signers", signers, "--from", e.at(0, httpPort), "--trail", fmt.Sprint(e.FinalityLag), "--metrics", e.at(0, metricsPort)))
	if err != nil {
		return err
	}
	fmt.Fprintln(e.Out, "Starting. The logs are in", e.dir.path("logs"))
	if founded := e.dir.path("signers", "founded"); e.Signers > 1 && !exists(founded) {
		if err := e.await(ctx, func() bool { return group.At(signers).Init(ctx) == nil }); err != nil {
			return err
		} else if err := os.WriteFile(founded, nil, 0o644); err != nil {
			return err
		}
	}
	if err := e.await(ctx, func() bool { return isReady("http://" + wallets) }); err != nil {
		return err
	}
	return e.announce(EVMDescription{URL: "http://" + wallets, Genesis: e.dir.path("genesis.json"), Ethereum: e.dir.path("ethereum.json"), Bootstrap: e.bootstrap, Forward: inboxes})
}

func (e *evm) memberKey(site int) string {
	return e.dir.path("keys", fmt.Sprint("member", site, ".key"))
}

func (e *evm) run(name, address, datadir string, command ...string) error {
	c, err := e.launch(name, Node{RPC: "http://" + address, Datadir: datadir, Command: command})
	if err == nil {
		e.children = append(e.children, c)
	}
	return err
}

func (e *evm) startGeth(site int) error {
	name := fmt.Sprint("geth", site)
	command := append(strings.Fields("geth --syncmode full --state.scheme hash --gcmode archive --engine.maxreorgdepth 0 --nodiscover --maxpeers 0 --nat none --port 0 --ipcdisable --cache 256 --http"),
		"--datadir", e.dir.path("nodes", name), "--authrpc.jwtsecret", e.dir.path("keys", "jwt.hex"), "--authrpc.port", fmt.Sprint(e.portOf(site, enginePort)), "--http.port", fmt.Sprint(e.portOf(site, httpPort)))
	role := "--http.api eth,txpool,debug,testing --miner.gasprice 1 --txpool.nolocals"
	if site == 0 {
		role = fmt.Sprint("--http.api eth,net,web3 --history.logs.disable --ws --ws.port ", e.portOf(site, wsPort))
	}
	return e.run(name, e.at(site, httpPort), e.dir.path("nodes", name), append(command, strings.Fields(role)...)...)
}

func (e *evm) startNode(ctx context.Context, site int, inboxes []string) error {
	name := fmt.Sprint("node", site)
	command := []string{"tessel", "node", "--genesis", e.dir.path("genesis.json"), "--datadir", e.dir.path("nodes", name), "--history", "all", "--memory", fmt.Sprint(leastNodeMiB, "MiB"),
		"--listen", fmt.Sprintf("/ip4/%s/udp/%d/quic-v1", e.ports.ip(site), e.portOf(site, peerPort)), "--allow-net", loopback, "--rpc", e.at(site, rpcPort)}
	if site == 0 {
		command = append(command, "--trusted-proxy", "127.0.0.1/32", "--forward-rate", "50000", "--forward", strings.Join(inboxes, ","))
	} else {
		command = append(command, "--submit", e.at(site, submitPort), "--bootstrap", strings.Join(e.bootstrap, ","))
	}
	if err := e.run(name, e.at(site, rpcPort), e.dir.path("nodes", name), command...); err != nil {
		return err
	}
	started := e.children[len(e.children)-1]
	err := started.awaitListening(ctx)
	e.bootstrap = append(e.bootstrap, started.address)
	return err
}

func (e *evm) startSigner(site int, members []string) error {
	name := fmt.Sprint("signer", site)
	role := []string{"--member", strings.Join(members, ","), "--member-key", e.memberKey(site)}
	if e.Signers == 1 {
		role = []string{"--alone", "--allow-isolated"}
	}
	return e.run(name, e.at(site, metricsPort), e.dir.path("signers", name), slices.Concat([]string{e.Program, "run", "--genesis", e.dir.path("genesis.json"), "--keys", e.dir.path("keys", "sequencer"),
		"--dir", e.dir.path("signers", name), "--node", e.at(site, submitPort), "--jwt-secret", e.dir.path("keys", "jwt.hex"), "--engine", e.at(site, enginePort), "--http", e.at(site, httpPort),
		"--inbox", e.at(site, inboxPort), "--metrics", e.at(site, metricsPort)}, role)...)
}

// await fails if any process ends meanwhile.
func (e *evm) await(ctx context.Context, done func() bool) error {
	for !done() {
		for _, c := range e.children {
			select {
			case <-c.exited:
				return c.failure()
			default:
			}
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(100 * time.Millisecond):
		}
	}
	return nil
}

func isReady(url string) bool {
	response, err := (&http.Client{Timeout: pollTimeout}).Get(url + "/readyz")
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

func (e *evm) announce(d EVMDescription) error {
	d.Processes = map[string]Node{}
	for _, c := range e.children {
		d.Processes[c.name] = c.Node
	}
	if err := e.dir.writeJSON("devnet.json", d); err != nil {
		return err
	}
	_, err := fmt.Fprintf(e.Out, `
An Ethereum chain with id %d is making a block each second. Ctrl-C stops it.

  Wallets     %s, or the same with ws://
  Faucet      the account whose private key is 0x%064x
  Processes   %s
`, EVMChainID, d.URL, 1, e.dir.path("devnet.json"))
	return err
}
