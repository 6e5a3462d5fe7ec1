// One ring as a picture: each stage's health and load, and the delay and loss of each link.

const MAX_DISC_RADIUS = 47;
const LABELS_HEIGHT = 42; // Of the two lines beyond a disc.
const LABELS_HALF_WIDTH = 76;

// Stage 0 is at the upper left, and windows travel clockwise.
function ellipseFor(element, stages) {
  const { width, height } = element.getBoundingClientRect();
  const disc = Math.min(MAX_DISC_RADIUS, 320 / stages, width / 8);
  const reach = stages === 4 ? Math.SQRT1_2 : 1; // Four stages sit on the diagonals, and leave room.
  const rx = Math.min(width / 2 - 44, (width / 2 - LABELS_HALF_WIDTH) / reach, 240);
  const ry = Math.min(height / 2 - 16, (height / 2 - disc - LABELS_HEIGHT) / reach);
  const at = (stage) => {
    const angle = 2 * Math.PI * (stage / stages - 3 / 8);
    return { x: width / 2 + rx * Math.cos(angle), y: height / 2 + ry * Math.sin(angle), angle };
  };
  return { at, rx, ry, disc, centre: { x: width / 2, y: height / 2 } };
}

const stagesOf = (status, ring) => status.nodes.filter((node) => ring && node.ring === ring.ring);

function drawRing(status, ring) {
  const stages = stagesOf(status, ring);
  const shape = ellipseFor(byId("ring"), stages.length);
  const loads = ring?.report?.loads ?? [];
  byId("ring").replaceChildren(
    ...stages.map((_, stage) => drawLink(shape, stages, stage, ring, loads[stage]?.link)),
    ...stages.map((worker, stage) => drawStage(shape, worker, loads[stage], status.nodes)),
    drawCentre(shape.centre, ring),
  );
  for (const label of byId("ring").querySelectorAll(".label")) keepWithin(label, byId("ring"));
  // The dots are new elements on each drawing; on one clock they do not jump.
  for (const animation of byId("ring").getAnimations({ subtree: true })) animation.startTime = 0;
}

// A machine's name may be wider than the room beside its disc.
function keepWithin(label, picture) {
  const [inner, outer] = [label, picture].map((element) => element.getBoundingClientRect());
  label.setAttribute("x", Math.max(outer.left - inner.left, 0) + Math.min(outer.right - inner.right, 0));
}

function drawLink(shape, stages, stage, ring, link) {
  const [from, to] = [stages[stage], stages[(stage + 1) % stages.length]];
  const [start, middle, end] = [0, 0.5, 1].map((step) => shape.at(stage + step));
  const arc = ({ x, y }) => `A ${shape.rx} ${shape.ry} 0 0 1 ${x} ${y}`;
  const d = `M ${start.x} ${start.y} ${arc(middle)} ${arc(end)}`;
  const broken = [from, to].some((node) => ["lost", "suspected"].includes(node.health));
  const surveyedMs = from.site === to.site ? 0 : from.round_trips_ms[to.site] ?? to.round_trips_ms[from.site];
  const roundTripMs = link?.round_trip_s * 1000 || surveyedMs;
  const lines = [roundTripMs === undefined ? "? ms" : `${whole(roundTripMs / 2)} ms`];
  if (link?.loss >= 0.0005) lines.push(`${(100 * link.loss).toFixed(1)}% lost`);
  const height = 7 + 15 * lines.length;
  return svg("g", {},
    link?.data_packets ? svg("title", {}, describeLink(link)) : "",
    svg("path", { d, class: broken ? "link down" : "link" }),
    ring.state !== "down" && ring.report.sequences ? svg("path", { d, class: "flow" }) : "",
    svg("rect", { x: middle.x - 36, y: middle.y - height / 2, width: 72, height, rx: 11, class: "tag" }),
    ...lines.map((line, row) => svg("text", { x: middle.x, y: middle.y - height / 2 + 12 + 15 * row }, line)),
  );
}

const describeLink = (link) =>
  `${whole(link.data_packets)} packets, and ${whole(link.parity_packets)} of parity. ` +
  `${whole(link.lost_packets)} were lost, and ${whole(link.resent_blocks)} blocks had to be sent again.`;

function drawStage(shape, worker, load, everyone) {
  const { x, y, angle } = shape.at(worker.stage);
  const r = shape.disc;
  const busy = load?.busy_share ?? 0;
  const activity = load ? `${percent(busy)} busy` : "waiting";
  const spares = everyone.filter((node) => node.role === "spare" && node.site === worker.site).length;
  const outward = Math.sin(angle) > 0 ? r + 16 : -r - 30;
  return svg("g", { class: `stage ${worker.health}`, transform: `translate(${x} ${y})` },
    svg("title", {}, `${worker.name} at ${worker.address}`),
    svg("circle", { r, class: "disc" }),
    svg("circle", { r, class: "load", pathLength: 1, "stroke-dasharray": `${busy} 1`, transform: "rotate(-90)" }),
    svg("text", { y: -7, class: "strong city" }, worker.site),
    svg("text", { y: 12, class: "toned" }, worker.health === "healthy" ? activity : worker.health),
    svg("text", { y: outward, class: "label" }, `stage ${worker.stage} · layers ${worker.layers[0]}–${worker.layers[1] - 1}`),
    svg("text", { y: outward + 15, class: "label" }, `${worker.name} · ${spares} spare`),
  );
}

function drawCentre({ x, y }, ring) {
  const line = (dy, text, style = "") => svg("text", { x, y: y + dy, class: style }, text);
  if (!ring) return line(0, "No ring yet");
  if (ring.state === "down") return line(0, "Re-forming", "big down");
  return svg("g", {}, line(-10, `${whole(ring.report.trip_s * 1000)} ms`, "big"), line(18, "a trip round the ring"));
}
