// Tokens a trip, tokens a second, and the figures beside them. Rates come from the rings' running totals.

const HISTORY_S = 60;
const SMOOTHING_S = 2;
const GAIN_OVER_S = 10;
const MIN_TRIPS = 5; // Over fewer, tokens a trip is noise, and the last figure stands.

const samples = []; // { atS, committed, trips, plainTrips, speed, down }, oldest first. Counts are totals.
let lastReports = new Map(); // By pool and generation, since a ring's totals start again with each.
let plainStreams = 0; // Of this page's own race. They gain one token a trip by design, so they are left out.

function sample(status) {
  const reporting = status.rings.filter((ring) => ring.state !== "down" && ring.report.trip_s);
  const atS = performance.now() / 1000;
  const last = samples.at(-1) ?? { atS, committed: 0, trips: 0, plainTrips: 0 };
  const gained = ({ pool, generation, report }) => report.tally.committed - (lastReports.get(`${pool} ${generation}`) ?? report).tally.committed;
  const tripsOf = (streams, report) => (streams * (atS - last.atS)) / report.trip_s;
  const decoding = ({ report }) => Math.max(0, report.sequences - report.waiting_prompts);
  const now = {
    atS,
    committed: last.committed + sum(reporting.map(gained)),
    trips: last.trips + sum(reporting.map((ring) => tripsOf(decoding(ring), ring.report))),
    plainTrips: last.plainTrips + (reporting.length && tripsOf(plainStreams, reporting[0].report)),
    down: status.rings.some((ring) => ring.state === "down"),
  };
  lastReports = new Map(reporting.map((ring) => [`${ring.pool} ${ring.generation}`, ring.report]));
  const since = (agoS, count) => now[count] - (samples.findLast((past) => past.atS <= atS - agoS) ?? samples[0] ?? now)[count];
  samples.push({ ...now, speed: since(SMOOTHING_S, "committed") / (since(SMOOTHING_S, "atS") || 1) });
  while (samples[0].atS < atS - HISTORY_S) samples.shift();
  const [tokens, trips] = ["committed", "trips"].map((count) => since(GAIN_OVER_S, count) - since(GAIN_OVER_S, "plainTrips"));
  const isSpeculating = sum(reporting.map(decoding)) > plainStreams;
  // Trips are reckoned from the time, so a stream that waits seems to make some. A true trip gives at least one token.
  if (isSpeculating && trips >= MIN_TRIPS) byId("gain").value = Math.max(1, tokens / trips).toFixed(1);
}

function drawThroughput() {
  const latest = samples.at(-1);
  const { x, y, axes } = chart(
    byId("throughput"),
    { span: HISTORY_S, title: "seconds ago", label: (s) => HISTORY_S - s },
    { span: 1.05 * Math.max(10, ...samples.map(({ speed }) => speed)), title: "tokens a second", label: compact },
  );
  const at = ({ atS }) => x(HISTORY_S - (latest.atS - atS));
  const curve = samples.map((point) => `${at(point)},${y(point.speed)}`).join(" ");
  const outages = samples.slice(1).flatMap((point, before) => {
    const [left, top] = [at(samples[before]), y(Infinity)];
    return point.down ? [svg("rect", { x: left, width: at(point) - left, y: top, height: y(0) - top, class: "down" })] : [];
  });
  byId("speed").value = whole(latest.speed);
  byId("throughput").replaceChildren(
    ...axes,
    ...outages,
    svg("polygon", { class: "area", points: `${at(samples[0])},${y(0)} ${curve} ${at(latest)},${y(0)}` }),
    svg("polyline", { class: "curve", points: curve }),
  );
}

function drawFigures(status, report) {
  const figures = [
    ["streams", report && whole(report.sequences), "open on this ring"],
    ["KV cache", report && percent(report.reserved_pages / report.capacity_pages), "held by those streams"],
    ["streams recovered", whole(status.recoveries), "moved after a failure, with no token lost"],
  ];
  byId("figures").replaceChildren(
    ...figures.map(([name, value, meaning]) =>
      html("div", {}, html("dt", {}, name), html("dd", {}, value ?? "–"), html("small", {}, meaning))),
  );
  byId("prompts").replaceChildren(
    ...(report?.prompts ?? []).map(({ done_tokens: value, tokens: max, waited_s: waitedS }) =>
      html("li", {}, html("progress", { value, max }), ` ${whole(value)} of a prompt's ${whole(max)} tokens read, after ${whole(waitedS)} s`)),
  );
}
