// Names and versions come from other members, so text enters the page only through `textContent`.

const REFRESH_MS = 1000;
const ANSWER_TIMEOUT_MS = 3000;
const PLOT = { left: 58, right: 396, top: 10, bottom: 146 };

const byId = (id) => document.getElementById(id);
const count = (value) => Math.round(value).toLocaleString("en");
const mebibytes = (bytes) => `${(bytes / 2 ** 20).toFixed(1)} MiB`;
const milliseconds = (micros) => `${(micros / 1000).toFixed(1)} ms`;

function element(tag, text, className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

function group(tag, children) {
  const parent = document.createElement(tag);
  parent.append(...children);
  return parent;
}

function shape(tag, attributes, text = "") {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
  node.textContent = text;
  return node;
}

function showHealth(label, reasons, warnings = []) {
  const className = `badge ${reasons.length ? "bad" : "good"}`;
  Object.assign(byId("health"), { textContent: label, className });
  byId("reasons").replaceChildren(...[...reasons, ...warnings].map((reason) => element("li", reason)));
}

function showFacts({ engine, members }) {
  const pending = engine.pending_switch;
  const facts = {
    Height: count(engine.height),
    Protocol: `${engine.protocol} (${engine.model})`,
    Epoch: count(engine.epoch),
    Leader: members[engine.leader] ?? "none",
    Voters: `${engine.voters} of ${engine.peers.length}, need ${engine.quorum}`,
    "Pending switch": pending ? `${pending.protocol} at ${count(pending.height)}` : "none",
  };
  const card = ([name, value]) => group("div", [element("dt", name), element("dd", value)]);
  byId("facts").replaceChildren(...Object.entries(facts).map(card));
}

/** The smallest even multiple of a power of ten that covers `value`. */
function axisTop(value) {
  const step = 2 * 10 ** Math.floor(Math.log10(Math.max(value, 2) / 2));
  return Math.max(1, Math.ceil(value / step)) * step;
}

function plot(svg, samples, fields) {
  const top = axisTop(Math.max(0, ...samples.flatMap((sample) => fields.map((field) => sample[field] ?? 0))));
  const newest = samples.at(-1)?.time ?? 0;
  const minutes = Math.max(1, Math.ceil((newest - (samples[0]?.time ?? 0)) / 60e6));
  const x = (time) => PLOT.right - ((newest - time) / (minutes * 60e6)) * (PLOT.right - PLOT.left);
  const y = (value) => PLOT.bottom - (value / top) * (PLOT.bottom - PLOT.top);
  const rule = (value) => [
    shape("line", { x1: PLOT.left, x2: PLOT.right, y1: y(value), y2: y(value) }),
    shape("text", { x: PLOT.left - 6, y: y(value) + 4, "text-anchor": "end" }, count(value)),
  ];
  const curve = (field, series) => {
    const step = (sample, index) => {
      if (sample[field] === null) return "";
      const joined = index > 0 && samples[index - 1][field] !== null;
      return `${joined ? "L" : "M"}${x(sample.time)},${y(sample[field])}h0`;
    };
    return shape("path", { d: samples.map(step).join(""), class: `series-${series}` });
  };
  svg.replaceChildren(
    ...[0, top / 2, top].flatMap(rule),
    shape("text", { x: PLOT.left, y: PLOT.bottom + 18 }, `${minutes} min ago`),
    shape("text", { x: PLOT.right, y: PLOT.bottom + 18, "text-anchor": "end" }, "now"),
    ...fields.map(curve),
  );
}

function showBuffers({ buffers, buffer_cap_bytes: cap }) {
  const total = buffers.reduce((sum, [, bytes]) => sum + bytes, 0);
  byId("buffered").textContent = `${mebibytes(total)} of ${mebibytes(cap)}`;
  Object.assign(byId("meter"), { max: cap, high: 0.8 * cap, optimum: 0, value: total });
  const row = ([owner, bytes]) => group("tr", [element("td", owner), element("td", mebibytes(bytes), "number")]);
  byId("buffers").replaceChildren(...buffers.map(row));
}

function notes({ engine, validator, link_failures: failures }, peer) {
  return [
    peer.validator === validator && "this validator",
    peer.validator === engine.leader && "leader",
    engine.evidence.some((proof) => proof.first.signer === peer.validator) && "signed conflicting votes",
    peer.offences > 0 && `${count(peer.offences)} bad messages`,
    !peer.live && failures[peer.validator],
  ].filter(Boolean).join("; ");
}

function showValidators(status) {
  const row = (peer) => group("tr", [
    element("td", peer.validator),
    element("td", status.members[peer.validator]),
    element("td", peer.live ? (peer.voting ? "voting" : "not voting") : "missing", peer.live && peer.voting ? "good" : "bad"),
    element("td", count(peer.height), "number"),
    element("td", peer.live && peer.round_trip_us !== null ? milliseconds(peer.round_trip_us) : "", "number"),
    element("td", peer.live ? milliseconds(peer.clock_skew_us) : "", "number"),
    element("td", peer.version),
    element("td", notes(status, peer)),
  ]);
  byId("validators").replaceChildren(...status.engine.peers.map(row));
}

function show(status) {
  const title = `Validator ${status.validator}: ${status.members[status.validator]}`;
  document.title = byId("title").textContent = title;
  byId("network").textContent = `${status.network.name} · ${status.network.id.slice(0, 16)} · Switchyard ${status.version}`;
  showHealth(status.reasons.length ? "Not ready" : "Ready", status.reasons, status.warnings);
  Object.assign(byId("main"), { hidden: !status.engine, className: "" });
  if (!status.engine) return;
  showFacts(status);
  plot(byId("rate"), status.samples, ["transfers_per_s"]);
  plot(byId("latency"), status.samples, ["p50_ms", "p99_ms"]);
  showBuffers(status);
  showValidators(status);
}

async function refresh() {
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(ANSWER_TIMEOUT_MS) });
    show(await response.json());
  } catch (error) {
    showHealth("No answer", [`The validator does not answer, so the figures are old (${error.message}).`]);
    byId("main").className = "stale";
  }
  setTimeout(refresh, REFRESH_MS);
}

refresh();
