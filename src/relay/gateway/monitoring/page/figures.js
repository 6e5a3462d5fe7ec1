// Tokens a second over the last minute, and the figures beside it. Rates come from the heads' running totals.

const HISTORY_S = 60;
const SMOOTHING_S = 1.5;
const CHART = { width: 600, height: 120 };

const samples = []; // { atS, committed, speed, down }, oldest first.
let lastReports = new Map(); // By generation, since a head's totals start again with each.

function sample(status) {
  const reporting = status.rings.filter((ring) => ring.report);
  const gained = (ring) => {
    const before = lastReports.get(ring.generation) ?? ring.report;
    return ring.report.tally.committed - before.tally.committed;
  };
  const atS = performance.now() / 1000;
  const committed = (samples.at(-1)?.committed ?? 0) + sum(reporting.map(gained));
  lastReports = new Map(reporting.map((ring) => [ring.generation, ring.report]));
  const earlier = samples.findLast((past) => past.atS <= atS - SMOOTHING_S) ?? samples[0];
  const speed = earlier ? (committed - earlier.committed) / (atS - earlier.atS) : 0;
  samples.push({ atS, committed, speed, down: status.rings.some((ring) => ring.state === "down") });
  while (samples[0].atS < atS - HISTORY_S) samples.shift();
}

function drawThroughput() {
  const latest = samples.at(-1);
  const ceiling = 1.05 * Math.max(10, ...samples.map(({ speed }) => speed));
  const x = ({ atS }) => CHART.width * (1 - (latest.atS - atS) / HISTORY_S);
  const curve = samples.map((point) => `${x(point)},${CHART.height * (1 - point.speed / ceiling)}`).join(" ");
  const outages = samples.slice(1).flatMap((point, before) => {
    const left = x(samples[before]);
    return point.down ? [svg("rect", { x: left, width: x(point) - left, height: CHART.height, class: "down" })] : [];
  });
  byId("speed").value = whole(latest.speed);
  byId("throughput").replaceChildren(
    ...outages,
    svg("polygon", { class: "area", points: `${x(samples[0])},${CHART.height} ${curve} ${x(latest)},${CHART.height}` }),
    svg("polyline", { class: "curve", points: curve }),
  );
}

function drawFigures(status, report) {
  const figures = {
    "streams": report && whole(report.sequences),
    "drafts accepted": report?.tally.drafts ? percent(report.tally.accepted / report.tally.drafts) : null,
    "price of a draft": report?.price.toFixed(2),
    "cache reserved": report && percent(report.reserved_pages / report.capacity_pages),
    "windows fenced": report && whole(sum(report.loads.map((load) => load.fenced_windows))),
    "streams recovered": whole(status.recoveries),
  };
  byId("figures").replaceChildren(
    ...Object.entries(figures).map(([name, value]) => html("div", {}, html("dt", {}, name), html("dd", {}, value ?? "–"))),
  );
}
