// One request's windows: time runs right and position runs up, so steeper is faster.

const PLOT = { left: 44, right: 1290, top: 10, bottom: 228 };
const KINDS = ["abandoned", "rejected", "accepted", "sent"]; // In the order that they are painted.
const NOUNS = { sent: "windows sent", accepted: "accepted", rejected: "rejected", abandoned: "abandoned" };
const HEADROOM_ROWS = 10;
const TICKS = 8;

class Timeline {
  #marks = []; // { kind, position, rows, fromMs, toMs }
  #windows = []; // The marks of the current epoch's windows.
  #epoch = null;
  #startedMs = performance.now();
  #sequenceMs = 0; // When the current sequence began. A failover starts another, with its own clock.
  #latestMs = 0;
  #frame = 0;

  add(events) {
    for (const event of events) this.#add(event);
    cancelAnimationFrame(this.#frame);
    this.#frame = requestAnimationFrame(() => drawTimeline(this.#marks, this.#latestMs));
  }

  #add({ at_ms, kind, epoch, position, rows }) {
    const restarted = this.#sequenceMs + at_ms < this.#latestMs;
    if (restarted) this.#sequenceMs = Math.max(this.#latestMs, performance.now() - this.#startedMs - at_ms);
    if (restarted || epoch !== this.#epoch) [this.#epoch, this.#windows] = [epoch, []];
    const toMs = (this.#latestMs = this.#sequenceMs + at_ms);
    if (kind === "sent") {
      this.#windows.push({ kind, position, rows, fromMs: toMs, toMs });
      this.#marks.push(this.#windows.at(-1));
      return;
    }
    // The first of the abandoned rows is the rejected one, which has a mark of its own.
    for (let row = kind === "abandoned" ? position + 1 : position; row < position + rows; row++) {
      const carrier = this.#windows.find((sent) => row < sent.position + sent.rows) ?? this.#windows.at(-1);
      this.#marks.push({ kind, position: row, rows: 1, fromMs: carrier?.fromMs ?? toMs, toMs });
    }
  }
}

function drawTimeline(marks, spanMs) {
  const byKind = Object.fromEntries(KINDS.map((kind) => [kind, marks.filter((mark) => mark.kind === kind)]));
  byId("legend").replaceChildren(
    ...KINDS.toReversed().map((kind) => html("span", { class: kind }, `${byKind[kind].length} ${NOUNS[kind]}`)),
  );
  const judged = [...byKind.accepted, ...byKind.rejected].map((mark) => mark.position);
  if (!judged.length) {
    const hint = marks.length ? "No draft has come back yet." : "Start a race to see its windows.";
    byId("timeline").replaceChildren(svg("text", { x: 650, y: 125, "text-anchor": "middle" }, hint));
    return;
  }
  const first = Math.min(...judged);
  const height = Math.max(...judged, byKind.sent.at(-1).position) - first + HEADROOM_ROWS;
  const x = (ms) => PLOT.left + ((PLOT.right - PLOT.left) * ms) / spanMs;
  const y = (row) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * Math.min(Math.max(row, 0), height)) / height;
  const drawMark = ({ kind, position, rows, fromMs, toMs }) => {
    const [top, bottom] = [y(position - first + rows), y(position - first)];
    return svg("rect", { class: kind, x: x(fromMs), width: Math.max(1.5, x(toMs) - x(fromMs)), y: top, height: 0.9 * (bottom - top) });
  };
  byId("timeline").replaceChildren(
    ...ticks(spanMs).map((ms) => svg("text", { x: x(ms), y: PLOT.bottom + 17, "text-anchor": "middle" }, `${ms / 1000} s`)),
    ...ticks(height).flatMap((row) => [
      svg("line", { x1: PLOT.left, x2: PLOT.right, y1: y(row), y2: y(row) }),
      svg("text", { x: PLOT.left - 8, y: y(row) + 4, "text-anchor": "end" }, row),
    ]),
    ...KINDS.flatMap((kind) => byKind[kind].map(drawMark)),
  );
}

// Round numbers from zero up to `span`.
function ticks(span) {
  const power = 10 ** Math.max(0, Math.floor(Math.log10(span / TICKS)));
  const step = [1, 2, 5, 10].map((factor) => factor * power).find((size) => span / size <= TICKS);
  return Array.from({ length: Math.ceil(span / step) }, (_, index) => index * step);
}
