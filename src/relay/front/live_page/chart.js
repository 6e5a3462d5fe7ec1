// Axes for a chart that is drawn in its element's own pixels, so that its text is as legible on a phone.

const MARGIN = { left: 50, right: 14, top: 8, bottom: 36 };
const PIXELS_A_TICK = { x: 80, y: 36 };

// Each axis is { span, title, label }, and runs from zero. Returns the scales, and the marks to draw first.
function chart(element, across, up) {
  const { width, height } = element.getBoundingClientRect();
  const [right, bottom] = [width - MARGIN.right, height - MARGIN.bottom];
  const x = (value) => MARGIN.left + ((right - MARGIN.left) * value) / across.span;
  const y = (value) => bottom - ((bottom - MARGIN.top) * Math.min(Math.max(value, 0), up.span)) / up.span;
  const text = (at, anchor, words) => svg("text", { ...at, "text-anchor": anchor }, words);
  const axes = [
    ...ticks(across.span, width / PIXELS_A_TICK.x).map((value) =>
      text({ x: x(value), y: bottom + 15 }, "middle", across.label(value))),
    ...ticks(up.span, height / PIXELS_A_TICK.y).flatMap((value) => [
      svg("line", { x1: MARGIN.left, x2: right, y1: y(value), y2: y(value) }),
      text({ x: MARGIN.left - 6, y: y(value) + 4 }, "end", up.label(value)),
    ]),
    text({ x: x(across.span / 2), y: height - 4 }, "middle", across.title),
    text({ transform: `translate(11 ${y(up.span / 2)}) rotate(-90)` }, "middle", up.title),
  ];
  return { x, y, axes };
}

// At most about `count` round numbers, from zero up to `span`.
function ticks(span, count) {
  const power = 10 ** Math.max(0, Math.floor(Math.log10(span / count)));
  const step = [1, 2, 5, 10].map((factor) => factor * power).find((size) => span / size <= count);
  return Array.from({ length: Math.floor(span / step) + 1 }, (_, index) => index * step);
}
