// One ring as a picture: each city's health and load, and the delay of each link.

const CENTRE = { x: 320, y: 186 };
const RADIUS = { x: 236, y: 132 };
const MAX_DISC_RADIUS = 47;

// Stage 0 is at the upper left, and windows travel clockwise.
function onRing(stage, stages) {
  const angle = 2 * Math.PI * (stage / stages - 3 / 8);
  return { x: CENTRE.x + RADIUS.x * Math.cos(angle), y: CENTRE.y + RADIUS.y * Math.sin(angle), angle };
}

function drawRing(status, ring) {
  const nodes = status.nodes.filter((node) => node.ring === ring?.ring);
  const seats = [...Map.groupBy(nodes, (node) => node.stage).values()];
  const stages = seats.map(([worker]) => worker);
  const loads = ring?.report?.loads ?? [];
  byId("ring").replaceChildren(
    ...stages.map((_, stage) => drawLink(stages, stage, ring)),
    ...seats.map((seat, stage) => drawCity(seat, stages.length, loads[stage], status.nodes)),
    drawCentre(ring),
  );
  // The dots are new elements on each drawing; on one clock they do not jump.
  for (const animation of byId("ring").getAnimations({ subtree: true })) animation.startTime = 0;
}

function drawLink(stages, stage, ring) {
  const [from, to] = [stages[stage], stages[(stage + 1) % stages.length]];
  const [start, middle, end] = [0, 0.5, 1].map((step) => onRing(stage + step, stages.length));
  const arc = ({ x, y }) => `A ${RADIUS.x} ${RADIUS.y} 0 0 1 ${x} ${y}`;
  const d = `M ${start.x} ${start.y} ${arc(middle)} ${arc(end)}`;
  const broken = [from, to].some((node) => ["lost", "suspected"].includes(node.health));
  const roundTripMs = from.site === to.site ? 0 : from.round_trips_ms[to.site] ?? to.round_trips_ms[from.site];
  return svg("g", {},
    svg("path", { d, class: broken ? "link down" : "link" }),
    ring.state !== "down" && ring.report.sequences ? svg("path", { d, class: "flow" }) : "",
    svg("rect", { x: middle.x - 30, y: middle.y - 11, width: 60, height: 22, rx: 11, class: "tag" }),
    svg("text", { x: middle.x, y: middle.y + 1 }, roundTripMs === undefined ? "? ms" : `${whole(roundTripMs / 2)} ms`),
  );
}

function drawCity([worker], stages, load, everyone) {
  const { x, y, angle } = onRing(worker.stage, stages);
  const r = Math.min(MAX_DISC_RADIUS, 320 / stages);
  const busy = load?.busy_share ?? 0;
  const activity = load ? `${percent(busy)} busy` : "waiting";
  const spares = everyone.filter((node) => node.role === "spare" && node.site === worker.site).length;
  const duty = [worker.stage === 0 && "head", worker.stage === stages - 1 && "tail"].filter(Boolean);
  const outward = Math.sin(angle) > 0 ? r + 16 : -r - 30;
  return svg("g", { class: `stage ${worker.health}`, transform: `translate(${x} ${y})` },
    svg("title", {}, `${worker.name} at ${worker.address}`),
    svg("circle", { r, class: "disc" }),
    svg("circle", { r, class: "load", pathLength: 1, "stroke-dasharray": `${busy} 1`, transform: "rotate(-90)" }),
    svg("text", { y: -7, class: "strong city" }, worker.site),
    svg("text", { y: 12, class: "toned" }, worker.health === "healthy" ? activity : worker.health),
    svg("text", { y: outward }, [...duty, `layers ${worker.layers[0]}–${worker.layers[1] - 1}`].join(" · ")),
    svg("text", { y: outward + 15 }, `${worker.name} · ${spares} spare`),
  );
}

function drawCentre(ring) {
  const line = (dy, text, style = "") => svg("text", { x: CENTRE.x, y: CENTRE.y + dy, class: style }, text);
  if (!ring) return line(0, "No ring yet: waiting for enough workers");
  const generation = `generation ${ring.generation}`;
  if (ring.state === "down") return svg("g", {}, line(-10, "Re-forming", "big down"), line(18, generation));
  return svg("g", {}, line(-10, `${whole(ring.report.trip_s * 1000)} ms`, "big"), line(18, `a trip · ${generation}`));
}
