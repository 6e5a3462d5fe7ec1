// One request's windows: time runs right and position runs up, so steeper is faster.

const KINDS = ["abandoned", "rejected", "accepted", "sent"]; // In the order that they are painted.
const NOUNS = { sent: "windows sent", accepted: "accepted", rejected: "rejected", abandoned: "abandoned" };
const HEADROOM_ROWS = 10;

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
  const verified = [...byKind.accepted, ...byKind.rejected].map((mark) => mark.position);
  if (!verified.length) {
    const hint = marks.length ? "No draft has come back yet." : "Start a race to see its drafts.";
    byId("timeline").replaceChildren(svg("text", { x: "50%", y: "50%", "text-anchor": "middle" }, hint));
    return;
  }
  const first = Math.min(...verified);
  const height = Math.max(...verified, byKind.sent.at(-1).position) - first + HEADROOM_ROWS;
  const { x, y, axes } = chart(
    byId("timeline"),
    { span: spanMs, title: "seconds since the request began", label: (ms) => ms / 1000 },
    { span: height, title: "position in the reply", label: whole },
  );
  const drawMark = ({ kind, position, rows, fromMs, toMs }) => {
    const [top, bottom] = [y(position - first + rows), y(position - first)];
    return svg("rect", { class: kind, x: x(fromMs), width: Math.max(1.5, x(toMs) - x(fromMs)), y: top, height: 0.9 * (bottom - top) });
  };
  byId("timeline").replaceChildren(...axes, ...KINDS.flatMap((kind) => byKind[kind].map(drawMark)));
}
