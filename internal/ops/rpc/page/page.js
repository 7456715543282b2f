// Draws tessel_report once a second. Text from the node only ever becomes text
// nodes, never markup.

const SPAN_MS = 5 * 60_000; // all that the node keeps
const STEPS = [
  ["header_seen", "header seen"],
  ["complete", "block complete"],
  ["saved", "saved"],
  ["answerable", "root checked"],
];

const $ = (id) => document.getElementById(id);
const put = (id, ...children) => $(id).replaceChildren(...children);

function build(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}
const html = (tag, className, ...children) => build(document.createElement(tag), { class: className }, children);
const svg = (tag, attributes, ...children) =>
  build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
const row = (tag, ...cells) => html("tr", "", ...cells.map((cell) => html(tag, "", cell)));
// A narrow screen has no room for a table's head, so there each cell shows its own label.
const labelledRow = (labels, cells) =>
  html("tr", "", ...cells.map((cell, i) => build(html("td", "", cell), { "data-label": labels[i] }, [])));
const key = (entries) => entries.map(([className, name]) => html("span", "", html("i", className, "■"), name));

function bar(share, className, label) {
  const filled = html("span", "");
  filled.style.width = `${100 * share}%`;
  return html("span", "", html("span", `bar ${className}`, filled), label);
}

const count = (n) => Math.round(n).toLocaleString("en");
const short = (hash) => hash.slice(2, 10);

function bytes(n) {
  let unit = 0;
  for (; n >= 999.5 && unit < 4; unit++) n /= 1000;
  return `${Number(n.toPrecision(3))} ${["B", "kB", "MB", "GB", "TB"][unit]}`;
}

function duration(ms) {
  const s = Math.round(ms / 1000);
  if (Math.abs(ms) < 1000) return `${Number(ms.toFixed(Math.abs(ms) < 10 ? 1 : 0))} ms`;
  if (s < 10) return `${Number((ms / 1000).toFixed(1))} s`;
  if (s < 120) return `${s} s`;
  if (s < 7200) return `${Math.round(s / 60)} min`;
  return s < 172_800 ? `${Number((s / 3600).toFixed(1))} h` : `${Math.round(s / 86_400)} days`;
}

const timeLeft = (ms) => duration(1000 * Math.max(1, Math.round(ms / 1000)));

// chart draws the axes and the reorgs, and between them whatever marks returns.
function chart(id, report, low, high, label, marks) {
  const { width, height } = $(id).getBoundingClientRect();
  const left = 64, top = 16, bottom = height - 18;
  const span = Math.min(SPAN_MS, Math.max(60_000, report.time - report.started));
  const rough = Math.max((high - low) / 3, 1), power = 10 ** Math.floor(Math.log10(rough));
  const step = power * [1, 2, 5, 10].find((m) => m * power >= rough);
  low = Math.floor(low / step) * step;
  high = Math.max(Math.ceil(high / step) * step, low + step);
  const x = (time) => width - 4 - ((report.time - time) / span) * (width - 4 - left);
  const y = (value) => bottom - ((value - low) / (high - low)) * (bottom - top);
  const shown = (items) => items.filter((item) => item.time >= report.time - span);

  const axes = [
    svg("text", { x: left, y: height - 3 }, `${duration(span)} ago`),
    svg("text", { x: width, y: height - 3, "text-anchor": "end" }, "now"),
  ];
  for (let value = low; value <= high; value += step) {
    axes.push(svg("line", { x1: left, x2: width, y1: y(value), y2: y(value) }));
    axes.push(svg("text", { x: left - 8, y: y(value) + 4, "text-anchor": "end" }, label(value)));
  }
  const reorgs = shown(report.reorgs).flatMap(({ time }) => [
    svg("line", { class: "reorg", x1: x(time), x2: x(time), y1: 2, y2: bottom }),
    svg("text", { class: "reorg", x: x(time) - 5, y: 10, "text-anchor": "end" }, "reorg"),
  ]);
  put(id, ...axes, ...marks({ x, y, shown }), ...reorgs);
}

const line = ({ x, y, shown }, samples, field, className) =>
  svg("polyline", { class: className, points: shown(samples).map((s) => `${x(s.time)},${y(s[field])}`).join(" ") });

function drawLag(report) {
  const blocks = report.history.blocks.filter((b) => "answerable" in b.steps);
  const lags = blocks.map((b) => b.steps.answerable).sort((a, b) => a - b);
  // A few slow blocks, as after a catch-up, are cut off and marked rather than flatten the rest.
  const high = Math.min(lags.at(-1) ?? 100, 5 * (lags[lags.length >> 1] ?? 100));
  put("lag-key", ...key(STEPS.map(([, name], i) => [`s${i}`, name])));
  chart("lag-chart", report, 0, high, duration, ({ x, y, shown }) => {
    const gaps = blocks.slice(1).map((b, i) => x(b.time) - x(blocks[i].time)).sort((a, b) => a - b);
    const width = Math.min(14, Math.max(1, 0.7 * (gaps[gaps.length >> 1] ?? 14)));
    return shown(blocks).map((block) => {
      let before = 0;
      const parts = STEPS.map(([step], i) => {
        const from = before;
        before = Math.min(high, Math.max(before, block.steps[step] ?? 0));
        return svg("rect", { class: `s${i}`, x: x(block.time) - width / 2, width, y: y(before), height: y(from) - y(before) });
      });
      if (block.steps.answerable > high) parts.push(svg("text", { x: x(block.time), y: y(high) - 2, "text-anchor": "middle" }, "▲"));
      return svg("g", {}, svg("title", {}, `Block ${count(block.height)}, ${bytes(block.bytes)}: ${duration(block.steps.answerable)}`), ...parts);
    });
  });
}

function drawHistory(report) {
  const seconds = report.history.seconds;
  const heads = [report.head.height, ...seconds.map((s) => s.head)];
  chart("head-chart", report, Math.min(...heads), Math.max(...heads), count, (at) => [line(at, seconds, "head", "s1")]);

  // Blocks come in bursts, so each point is the mean of a few seconds.
  const smooth = seconds.map((s, i) => {
    const recent = seconds.slice(Math.max(0, i - 3), i + 1);
    const mean = (field) => recent.reduce((sum, r) => sum + r[field], 0) / recent.length;
    return { time: s.time, in: mean("in"), out: mean("out") };
  });
  put("traffic-key", ...key([["s1", "in"], ["s2", "out"]]));
  chart("traffic-chart", report, 0, Math.max(1000, ...smooth.flatMap((s) => [s.in, s.out])), (n) => `${bytes(n)}/s`,
    (at) => [line(at, smooth, "out", "s2"), line(at, smooth, "in", "s1")]);
}

function showState(name, className, why) {
  put("state", name);
  put("why", why);
  $("state").className = className;
}

function drawState(r) {
  const age = duration(r.headAgeMs);
  const left = r.etaMs ? `About ${timeLeft(r.etaMs)} left. ` : "";
  if (r.state !== "live") showState(r.state, r.state === "halted" ? "problem" : "warning", `${left}Refusing queries: ${r.reason}.`);
  else if (r.unproved) showState("stale", "warning", `Answering queries from a block that is ${age} old, but no block has proved that the node has caught up.`);
  else if (r.stale) showState("stale", "warning", `Answering queries, but marked as stale. The head is ${age} old.`);
  else showState("live", "good", `Answering queries at a block that was signed ${age} ago.`);
  document.title = `${r.state} at ${count(r.head.height)} · Tessel`;
  put("node", `chain ${r.chainId} (${short(r.network)}) · node …${r.id.slice(-8)} · ${r.version} · up ${duration(r.time - r.started)}`);
  put("address", r.addresses[0] ?? "");
  put("findings", ...r.findings.map((f) => html("li", f.severity, html("strong", "", f.summary), html("p", "", f.advice))));
}

function drawFigures(r) {
  const figure = (id, value, note) => (put(id, value), put(`${id}-note`, note));
  figure("head", count(r.head.height), r.target.height > r.head.height + 1 ? `of ${count(r.target.height)}` : short(r.head.hash));
  figure("finalized", count(r.finalized.height), `${count(r.head.height - r.finalized.height)} below the head`);
  figure("lag", r.lagMs ? duration(r.lagMs.median) : "–", r.lagMs ? `${duration(r.lagMs.max)} at worst` : "no new blocks");
  figure("peers", r.peers.inbound + r.peers.outbound, `${r.peers.outbound} out, ${r.peers.inbound} in`);
  figure("traffic", `${bytes(r.traffic.in)}/s`, `sending ${bytes(r.traffic.out)}/s`);
  put("copies", r.copies?.toFixed(2) ?? "–");
}

function drawStages(r) {
  put("eta", r.etaMs ? `about ${timeLeft(r.etaMs)} left` : "");
  const atTip = r.state === "live" && !r.stale;
  // Such a node has all that it knows of, which says nothing about how far the chain has come.
  if (!atTip && r.stages.every((s) => s.done === s.total)) {
    put("stages", row("td", html("span", "faint", "No progress to show: the node knows of no newer block that it could fetch.")));
    return;
  }
  put("stages", ...r.stages.map((s) => {
    const share = s.total ? s.done / s.total : 1, inBlocks = s.unit === "blocks";
    return row("td", s.name, bar(share, share < 1 ? "s1" : "s3", inBlocks ? `${count(s.done)} of ${count(s.total)}` : `${Math.floor(100 * share)}%`),
      s.perSecond && inBlocks ? `${s.perSecond < 9.95 ? s.perSecond.toFixed(1) : count(s.perSecond)}/s` : "", s.etaMs ? `~${timeLeft(s.etaMs)}` : "");
  }));
}

function drawTables(r) {
  const reorgs = r.reorgs.toReversed().slice(0, 4).map((e) => row("td", `${duration(r.time - e.time)} ago`, `${count(e.depth)} blocks replaced`,
    `${count(e.oldHead.height)} (${short(e.oldHead.hash)}) → ${count(e.newHead.height)} (${short(e.newHead.hash)})`));
  put("reorgs", ...(reorgs.length ? reorgs : [row("td", html("span", "faint", "None since the node started."))]));

  const peers = r.connections.toSorted((a, b) => a.group - b.group || b.score - a.score);
  const reach = { reachable: "others have connected to this node", unreachable: "others cannot connect to this node" }[r.reachability];
  put("reach", [`${new Set(peers.map((p) => p.group)).size} groups`, `${count(r.knownAddresses)} addresses known`, reach].filter(Boolean).join(" · "));
  const labels = ["Group", "Direction", "Slot", "Round trip", "Connected for", "Score", "Why"];
  put("connections", row("th", ...labels), ...peers.map((p) =>
    labelledRow(labels, [p.group, p.direction + (p.transport === "tcp" ? " (TCP)" : ""), p.slot, duration(p.rttMs), duration(p.ageMs),
      bar(Math.abs(p.score), p.score < 0 ? "problem" : "s3", p.score.toFixed(2)), p.reasons.join("; ")])));
}

async function fetchReport() {
  const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method: "tessel_report", params: { history: true } });
  const reply = await (await fetch(".", { method: "POST", body, signal: AbortSignal.timeout(3000) })).json();
  if (reply.error) throw new Error(reply.error.message);
  return reply.result;
}

for (;;) {
  const report = await fetchReport().catch(() => null);
  document.body.classList.toggle("offline", !report);
  if (report) {
    for (const draw of [drawState, drawFigures, drawLag, drawHistory, drawStages, drawTables]) draw(report);
  } else {
    showState("no answer", "problem", "The node is down or out of reach. This page keeps trying.");
    document.title = "no answer · Tessel";
  }
  await new Promise((resolve) => setTimeout(resolve, 1000));
}
