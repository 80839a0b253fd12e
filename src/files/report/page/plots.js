// Draws the figures that plots_of describes, as SVG at their size on the screen, so that their text
// is as large on a phone as anywhere.
const drawPlots = (() => {
  // Okabe and Ito's colours, which stay distinct with any colour vision.
  const COLOURS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#888888"];
  const SHADES = [[8, 29, 88], [34, 94, 168], [65, 182, 196], [237, 248, 217], [253, 174, 97],
                  [215, 48, 39]];
  const GROUND = [110, 110, 110];
  const LETTER_WIDTH = 7;
  const MARGIN = {left: 66, right: 16, top: 9, bottom: 44};
  const SMALL_TEXT = "14px";
  const watchers = new WeakMap(); // of each element's width

  function html(parent, tag, style, text = "") {
    const element = parent.appendChild(document.createElement(tag));
    Object.assign(element.style, style);
    element.textContent = text;
    return element;
  }

  function svg(parent, tag, attributes, text = "") {
    const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
    for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
    element.textContent = text;
    return parent.appendChild(element);
  }

  function numberText(value, digits = 8) {
    const rounded = Number(value.toPrecision(digits));
    const plain = rounded === 0 || (Math.abs(rounded) >= 1e-3 && Math.abs(rounded) < 1e6);
    return (plain ? String(rounded) : rounded.toExponential()).replaceAll("-", "−");
  }

  const drawable = (axis, value) => Number.isFinite(value) && (!axis.log || value > 0);

  function linearTicks(low, high, most, least = 0) {
    const rough = (high - low) / most, decade = 10 ** Math.floor(Math.log10(rough));
    const step = Math.max([1, 2, 5, 10].find((n) => n * decade >= rough) * decade, least);
    const first = Math.ceil(low / step);
    return Array.from({length: Math.floor(high / step) - first + 1}, (_, n) => (first + n) * step);
  }

  // `low` and `high` are powers of ten.
  function logarithmicTicks(low, high, most) {
    const factors = 3 * (high - low) < most + 2 ? [1, 2, 5] : [1];
    return linearTicks(Math.floor(low), high, most, 1)
        .flatMap((power) => factors.map((factor) => factor * 10 ** power))
        .filter((tick) => low <= Math.log10(tick) && Math.log10(tick) <= high);
  }

  // Maps values to the pixels from `start` to `end`, and chooses round ticks.
  function scaleOf(axis, values, start, end, margin) {
    const flatten = axis.log ? Math.log10 : (value) => value;
    const flat = values.filter((value) => drawable(axis, value)).map(flatten);
    let low = flat.length ? Math.min(...flat) : 0, high = flat.length ? Math.max(...flat) : 1;
    // `least` only widens the view, since the curves of a laminar flow may all lie under it.
    if (axis.log) low = Math.max(low, Math.min(high - 12, Math.log10(axis.least || Infinity)));
    const steady = high - low <= 1e-5 * Math.abs(high);
    const room = steady ? 0.01 * Math.abs(high) || 1 : margin * (high - low);
    low -= room;
    high += room;
    const most = Math.min(Math.max(Math.abs(end - start) / 38, 2), 9);
    const ticks = (axis.log ? logarithmicTicks : linearTicks)(low, high, most, axis.whole ? 1 : 0);
    const place = (value) => start + (flatten(value) - low) / (high - low) * (end - start);
    return {ticks, place};
  }

  function drawAxes(chart, {left, right, top, bottom}, figure, x, y) {
    const rule = {stroke: "currentColor", opacity: 0.13};
    for (const tick of x.ticks) {
      const at = x.place(tick);
      svg(chart, "line", {x1: at, x2: at, y1: top, y2: bottom, ...rule});
      svg(chart, "text", {x: at, y: bottom + 17}, numberText(tick));
    }
    for (const tick of y.ticks) {
      const at = y.place(tick);
      svg(chart, "line", {x1: left, x2: right, y1: at, y2: at, ...rule});
      svg(chart, "text", {x: left - 5, y: at + 4, "text-anchor": "end"}, numberText(tick));
    }
    svg(chart, "rect", {x: left, y: top, width: right - left, height: bottom - top, fill: "none",
                        stroke: "currentColor", opacity: 0.5});
    svg(chart, "text", {x: (left + right) / 2, y: bottom + 37}, figure.x.label);
    // A label that is longer than the chart is high is squeezed, so that its unit stays in view.
    const length = figure.y.label.length * LETTER_WIDTH, room = bottom + MARGIN.bottom - 4;
    const fits = length < top + bottom;
    const squeeze = length > room ? {textLength: room, lengthAdjust: "spacingAndGlyphs"} : {};
    svg(chart, "text", {transform: `translate(13 ${fits ? (top + bottom) / 2 : room / 2 + 2}) rotate(-90)`, ...squeeze},
        figure.y.label);
  }

  // Gives the chart, and its frame. That has the `aspect` given, as far as it can still be read.
  function addChart(box, figure, aspect) {
    const room = (box.clientWidth || 420) - MARGIN.left - MARGIN.right;
    const height = aspect ? Math.min(Math.max(room / aspect, 50), 400) : 230;
    const width = aspect ? Math.min(room, Math.max(height * aspect, 50)) : room;
    const frame = {left: MARGIN.left, right: MARGIN.left + width, top: MARGIN.top,
                   bottom: MARGIN.top + height};
    const chart = svg(box, "svg", {
      "width": frame.right + MARGIN.right, "height": frame.bottom + MARGIN.bottom, "role": "img",
      "aria-label": figure.title, "font-size": 13, "fill": "currentColor", "text-anchor": "middle"});
    Object.assign(chart.style, {display: "block", margin: "auto"});
    return [chart, frame];
  }

  // Each axis is its values and its pixels. Adds ends that give all the same scale.
  function equalise(...axes) {
    const spread = (values) => Math.max(...values) - Math.min(...values);
    const perPixel = Math.max(...axes.map(([values, pixels]) => spread(values) / pixels));
    for (const [values, pixels] of axes) {
      const middle = Math.min(...values) + spread(values) / 2;
      values.push(middle - perPixel * pixels / 2, middle + perPixel * pixels / 2);
    }
  }

  function drawCurves(box, figure) {
    const [chart, frame] = addChart(box, figure);
    const {left, right, top, bottom} = frame;
    const places = figure.series.flatMap((series) => series.x);
    // A floor comes into view only where the curves come near it.
    const heights = figure.series.flatMap((series) => series.floor ? [] : series.y);
    for (const {y, error} of figure.series.filter((series) => series.dots && series.error)) {
      heights.push(...y.flatMap((value, n) => value === null ? [] : [value - 2 * error[n], value + 2 * error[n]]));
    }
    // Such dots stand for things that are numbered.
    const whole = figure.series.every((series) => series.dots && series.x.every(Number.isInteger));
    if (whole) places.push(Math.min(...places) - 0.5, Math.max(...places) + 0.5);
    if (figure.equal_scales) equalise([places, right - left], [heights, bottom - top]);
    const x = scaleOf({...figure.x, whole}, places, left, right, figure.equal_scales ? 0.06 : 0);
    const y = scaleOf(figure.y, heights, bottom, top, 0.06);
    drawAxes(chart, frame, figure, x, y);
    // An inner picture clips what it holds.
    const area = {x: left, y: top, width: right - left, height: bottom - top};
    const inside = svg(chart, "svg", {...area, viewBox: Object.values(area).join(" ")});
    const legend = html(box, "div", {display: "flex", flexWrap: "wrap", gap: "0 14px",
                                     justifyContent: "center", fontSize: SMALL_TEXT});
    figure.series.forEach((series, number) => {
      const colour = series.guide ? COLOURS.at(-1) :
          COLOURS[(series.colour ?? number) % COLOURS.length];
      const points = (errors) => series.x.flatMap((along, n) => {
        const value = series.y[n] + errors * (series.error?.[n] ?? 0);
        const shown = series.y[n] !== null && drawable(figure.x, along) && drawable(figure.y, value);
        return shown ? [`${x.place(along).toFixed(1)},${y.place(value).toFixed(1)}`] : [];
      });
      if (series.error && series.dots) {
        series.x.forEach((along, n) => {
          if (series.y[n] === null || !drawable(figure.x, along)) return;
          const [y1, y2] = [2, -2].map((errors) => series.y[n] + errors * series.error[n])
              .map((end) => drawable(figure.y, end) ? y.place(end) : bottom);
          svg(inside, "line", {x1: x.place(along), x2: x.place(along), y1, y2, stroke: colour});
        });
      } else if (series.error) {
        svg(inside, "polygon", {points: [...points(2), ...points(-2).reverse()].join(" "),
                                fill: colour, opacity: 0.25});
      }
      if (series.dots) {
        for (const [cx, cy] of points(0).map((point) => point.split(","))) {
          svg(inside, "circle", {cx, cy, r: 2.2, fill: "none", stroke: colour});
        }
      } else {
        svg(inside, "polyline", {
          "points": points(0).join(" "), "fill": "none", "stroke": colour, "stroke-width": 1.5,
          "stroke-dasharray": series.guide ? "4 3" : ""});
      }
      if (figure.series.length === 1 && series.colour === undefined) return;
      const entry = html(legend, "span", {});
      html(entry, "span", {color: colour, fontWeight: "bold"},
           series.dots ? "○ " : series.guide ? "╌ " : "━ ");
      entry.append(series.name);
    });
  }

  function shade(share) {
    const position = share * (SHADES.length - 1);
    const below = Math.min(Math.floor(position), SHADES.length - 2);
    return SHADES[below].map((part, n) => part + (SHADES[below + 1][n] - part) * (position - below));
  }

  // Each character of `pixels` is a level, counted from "0", or "#" for solid ground. The first row
  // is the top.
  function paint(canvas, {columns, rows, levels, pixels}) {
    Object.assign(canvas, {width: columns, height: rows});
    const image = new ImageData(columns, rows);
    for (let n = 0; n < pixels.length; ++n) {
      const colour = pixels[n] === "#" ? GROUND : shade((pixels.charCodeAt(n) - 48) / (levels - 1));
      image.data.set([...colour, 255], 4 * n);
    }
    canvas.getContext("2d").putImageData(image, 0, 0);
    return canvas;
  }

  function drawKey(box, {low, high, label, pixels}) {
    const key = html(box, "div", {display: "flex", gap: "8px", justifyContent: "center",
                                  alignItems: "center", fontSize: SMALL_TEXT});
    const gradient = SHADES.map((parts) => `rgb(${parts})`).join();
    html(key, "span", {}, numberText(low, 3));
    html(key, "span", {width: "180px", height: "9px",
                       background: `linear-gradient(to right, ${gradient})`});
    html(key, "span", {}, numberText(high, 3));
    html(box, "div", {textAlign: "center", fontSize: SMALL_TEXT}, label).className = "key";
    if (pixels.includes("#")) html(box, "div", {textAlign: "center", fontSize: SMALL_TEXT}, "Grey is solid ground");
  }

  // The picture fills the axes, each of which gives its `range`, from the left or from the bottom.
  function drawPicture(box, figure, picture) {
    const [chart, frame] = addChart(box, figure, picture.aspect);
    const {left, right, top, bottom} = frame;
    svg(chart, "image", {x: left, y: top, width: right - left, height: bottom - top,
                         preserveAspectRatio: "none",
                         href: paint(document.createElement("canvas"), picture).toDataURL()});
    const scale = (axis, start, end) => axis.range[0] <= axis.range[1] ?
        scaleOf(axis, axis.range, start, end, 0) : scaleOf(axis, axis.range, end, start, 0);
    drawAxes(chart, frame, figure, scale(figure.x, left, right), scale(figure.y, bottom, top));
    drawKey(box, picture);
  }

  function draw(element, plots) {
    element.replaceChildren();
    const grid = html(element, "div", {
      display: "grid", gap: "24px",
      gridTemplateColumns: "repeat(auto-fill, minmax(min(100%, 360px), 1fr))"});
    // All have their places before any is measured.
    const boxes = plots.figures.map((figure) => html(grid, "figure", {
      margin: 0, minHeight: figure.slice ? 0 : "310px", overflow: "hidden",
      gridColumn: figure.slice ? "1 / -1" : "auto"}));
    plots.figures.forEach((figure, number) => {
      const box = boxes[number], picture = figure.slice ?? figure.map;
      html(box, "figcaption", {fontWeight: 600, textAlign: "center"}, figure.title);
      if (picture) drawPicture(box, figure, picture);
      else drawCurves(box, figure);
    });
    html(element, "p", {}, plots.note);
  }

  return (element, plots) => {
    draw(element, plots);
    let width = element.clientWidth;
    watchers.get(element)?.disconnect();
    watchers.set(element, new ResizeObserver(() => {
      if (element.clientWidth === width || !element.hasChildNodes()) return;
      width = element.clientWidth;
      draw(element, plots);
    }));
    watchers.get(element).observe(element);
  };
})();
