// A map that is dragged and pinched. A gesture moves the last complete picture, while the next is drawn a few milliseconds a frame.
import { formatDistance } from "./format.js";
import { collectLabels, computeBox, doBoxesOverlap, findNearestRoad, groupRoads, traceRoads } from "./map-roads.js";
import { projectPosition, unprojectPoint } from "./projection.js";

/** @typedef {import("./geodata.js").Position} Position */
/** @typedef {import("./geodata.js").Shape} Shape */
/** A dot, and with a radius in metres also a circle. colour is a custom property of the style sheet.
 * @typedef {{position: Position, colour: string, radius?: number, opacity?: number, select?: () => void}} Marker */
/** The centre in metres, the CSS pixels per metre, and the size in CSS pixels.
 * @typedef {{x: number, y: number, scale: number, width: number, height: number}} View */
/** @typedef {{context: CanvasRenderingContext2D, view: View}} Picture */

const FRAME_BUDGET_MS = 6;
// The browser rasterizes after the script has ended, so the time alone does not bound a frame.
const MAX_STEPS_PER_FRAME = 24;
const MAX_PIXEL_RATIO = 2;
const MIN_SCALE = 1 / 5000;
const MAX_SCALE = 4;
// Below this scale paths are not drawn.
const MIN_PATH_SCALE = 1 / 8;
const MIN_EXTENT_METRES = 400;
const TAP_RADIUS_PIXELS = 22;
const MAX_TAP_MOVEMENT_PIXELS = 8;
const MIN_LABELLED_PIXELS = 24;
const MAX_LABEL_COUNT = 40;
const FONT = "12px system-ui, sans-serif";
const MARKERS_PER_STEP = 100;

export class MapCanvas {
  /** @param {HTMLCanvasElement} canvas @param {(position: Position) => void} onTap gets the position on the tapped road, if there is one */
  constructor(canvas, onTap) {
    this.canvas = canvas;
    this.onTap = onTap;
    /** @type {Position} */
    this.origin = [0, 0];
    /** @type {View} */
    this.view = { x: 0, y: 0, scale: 1, width: 0, height: 0 };
    /** @type {import("./compiled.js").RoadTable[]} */
    this.tables = [];
    /** @type {import("./map-roads.js").RoadGroup[]} */
    this.groups = [];
    /** @type {Shape[]} */
    this.closures = [];
    /** @type {Map<string, Marker[]>} drawn in the order of their first setMarkers */
    this.markers = new Map();
    /** @type {Marker | undefined} */
    this.selection = undefined;
    /** @type {Picture | undefined} */
    this.completePicture = undefined;
    /** @type {Picture & {steps: Generator<void>} | undefined} */
    this.nextPicture = undefined;
    /** @type {CanvasRenderingContext2D | undefined} */
    this.spareContext = undefined;
    this.isOutdated = this.isFrameRequested = false;
    /** Until the user moves the map, it shows everything. */
    this.isFitted = true;
    this.listenToGestures();
    new ResizeObserver(() => this.updateView({})).observe(canvas);
    matchMedia("(prefers-color-scheme: dark)").addEventListener("change", () => this.updateView({}));
  }

  /** @param {import("./geodata.js").Layer[]} layers @returns {void} */
  setLayers(layers) {
    const tables = layers.flatMap((layer) => layer.tables);
    this.closures = layers.flatMap((layer) => layer.closures);
    if (tables.length !== this.tables.length || tables.some((table, index) => table !== this.tables[index])) {
      this.tables = tables;
      if (tables.length > 0) this.moveOrigin(Array.from(tables[0].coordinates.subarray(0, 2)));
      else this.groups = [];
    }
    this.updateView({});
  }

  /** @param {string} name @param {Marker[]} markers @returns {void} */
  setMarkers(name, markers) {
    this.markers.set(name, markers);
    this.updateView({});
  }

  /** @param {Marker | undefined} selection @returns {void} */
  setSelection(selection) {
    this.selection = selection;
    this.requestFrame();
  }

  /** @param {Position} origin @returns {void} */
  moveOrigin(origin) {
    const [x, y] = projectPosition(origin, unprojectPoint(this.origin, [this.view.x, this.view.y]));
    this.origin = origin;
    this.view = { ...this.view, x, y };
    this.groups = this.tables.flatMap((table) => groupRoads(table, origin));
    this.completePicture = this.nextPicture = undefined;
  }

  /** @returns {void} */
  showAll() {
    this.isFitted = true;
    this.updateView({});
  }

  /** Centres the map on position, and zooms in until single streets show.
   * @param {Position} position @returns {void} */
  showPosition(position) {
    if (this.tables.length === 0) this.moveOrigin(position);
    const [x, y] = projectPosition(this.origin, position);
    this.isFitted = false;
    this.updateView({ x, y, scale: Math.max(this.view.scale, 2 * MIN_PATH_SCALE) });
  }

  /** @param {number} factor @param {number} [pixelX] and pixelY, from the centre, stay in place @param {number} [pixelY] @returns {void} */
  zoom(factor, pixelX = 0, pixelY = 0) {
    const { x, y, scale: previous } = this.view;
    const scale = Math.max(MIN_SCALE, Math.min(MAX_SCALE, previous * factor));
    this.isFitted = false;
    this.updateView({ x: x + pixelX / previous - pixelX / scale, y: y + pixelY / previous - pixelY / scale, scale });
  }

  /** @param {Position} position @param {number} radius in metres @returns {{name: string, distance: number} | undefined} */
  findRoad(position, radius) {
    return findNearestRoad(this.groups, projectPosition(this.origin, position), radius, true);
  }

  /** @param {number} width @param {number} height @returns {Partial<View>} a view of the roads, or else of the closures and markers */
  computeFit(width, height) {
    let points = this.groups.flatMap(({ left, top, right, bottom }) => [left, top, right, bottom]);
    if (points.length === 0) {
      const positions = [...this.closures.flatMap(({ parts }) => parts.flat()), ...[...this.markers.values()].flat().map(({ position }) => position)];
      if (positions.length === 0) return {};
      this.moveOrigin(positions[0]);
      points = positions.flatMap((position) => projectPosition(this.origin, position));
    }
    const { left, top, right, bottom } = computeBox(points);
    const scale = 0.85 * Math.min(width / Math.max(right - left, MIN_EXTENT_METRES), height / Math.max(bottom - top, MIN_EXTENT_METRES));
    return { x: (left + right) / 2, y: (top + bottom) / 2, scale: Math.max(scale, MIN_SCALE) };
  }

  /** @param {Partial<View>} change @returns {void} */
  updateView(change) {
    const { clientWidth: width, clientHeight: height } = this.canvas;
    if (width === 0) return; // The tab is hidden.
    const fit = this.isFitted ? this.computeFit(width, height) : {};
    this.view = { ...this.view, width, height, ...change, ...fit };
    this.isOutdated = true;
    this.requestFrame();
  }

  /** @returns {void} */
  requestFrame() {
    this.canvas.ariaBusy = "true";
    if (!this.isFrameRequested) requestAnimationFrame(() => this.drawFrame());
    this.isFrameRequested = true;
  }

  /** Clears canvas, gives it the size of view, and makes its unit the CSS pixel.
   * @param {HTMLCanvasElement} canvas @param {View} view @returns {CanvasRenderingContext2D} */
  resetCanvas(canvas, { width, height }) {
    const [ratio, context] = [Math.min(devicePixelRatio, MAX_PIXEL_RATIO), /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"))];
    const size = { width: Math.round(width * ratio), height: Math.round(height * ratio) };
    if (canvas.width !== size.width || canvas.height !== size.height) Object.assign(canvas, size);
    context.setTransform(ratio, 0, 0, ratio, 0, 0);
    context.clearRect(0, 0, width, height);
    return context;
  }

  /** @returns {void} */
  drawFrame() {
    const { view } = this;
    this.isFrameRequested = false;
    if (view.width === 0) return;
    if (!this.nextPicture && this.isOutdated) {
      const context = this.resetCanvas(this.spareContext?.canvas ?? document.createElement("canvas"), view);
      [this.nextPicture, this.spareContext, this.isOutdated] = [{ context, view, steps: this.drawPicture(context, view) }, undefined, false];
    }
    const deadline = performance.now() + FRAME_BUDGET_MS;
    for (let count = 0; this.nextPicture && count < MAX_STEPS_PER_FRAME && performance.now() < deadline; count++) {
      if (this.nextPicture.steps.next().done) [this.spareContext, this.completePicture, this.nextPicture] = [this.completePicture?.context, this.nextPicture, undefined];
    }
    const context = this.resetCanvas(this.canvas, view);
    for (const picture of [this.completePicture, this.nextPicture]) {
      if (!picture) continue;
      const [ratio, [x, y]] = [view.scale / picture.view.scale, this.convertToPixel(view, [picture.view.x, picture.view.y])];
      const [width, height] = [picture.view.width * ratio, picture.view.height * ratio];
      context.drawImage(picture.context.canvas, x - width / 2, y - height / 2, width, height);
    }
    if (this.selection) this.drawMarker(context, view, this.selection, 9);
    this.drawScale(context);
    if (this.nextPicture || this.isOutdated) this.requestFrame();
    else this.canvas.ariaBusy = "false";
  }

  /** @param {View} view @param {number[]} point in metres @returns {number[]} */
  convertToPixel({ x, y, scale, width, height }, point) {
    return [(point[0] - x) * scale + width / 2, (point[1] - y) * scale + height / 2];
  }

  /** @param {string} name of a custom property @returns {string} */
  getColour(name) {
    return getComputedStyle(this.canvas).getPropertyValue(name);
  }

  /** Yields after each part that takes a fraction of a frame.
   * @param {CanvasRenderingContext2D} context @param {View} view @returns {Generator<void>} */
  *drawPicture(context, view) {
    const { x, y, scale, width, height } = view;
    const area = { left: x - width / scale / 2, top: y - height / scale / 2, right: x + width / scale / 2, bottom: y + height / scale / 2 };
    const [pixelTransform, showsPaths] = [context.getTransform(), scale >= MIN_PATH_SCALE];
    const [groups, labels] = [this.groups.filter((group) => doBoxesOverlap(group, area)), new Map()];
    context.transform(scale, 0, 0, scale, width / 2 - x * scale, height / 2 - y * scale);
    for (const isStreet of showsPaths ? [0, 1] : [1]) {
      // A line of up to one device pixel is several times faster to draw.
      const lineWidth = (showsPaths && isStreet ? 2 : 1 / pixelTransform.a) / scale;
      Object.assign(context, { lineWidth, strokeStyle: this.getColour("--muted"), lineJoin: "bevel" });
      for (const group of groups) {
        context.beginPath();
        traceRoads(context, group, isStreet, 1.5 / scale);
        context.stroke();
        if (isStreet) collectLabels(labels, group, area, MIN_LABELLED_PIXELS / scale);
        yield;
      }
    }
    context.setTransform(pixelTransform);
    this.drawLabels(context, view, [...labels.values()]);
    for (const [index, shape] of this.closures.entries()) {
      this.drawClosure(context, view, shape);
      if (index % MARKERS_PER_STEP === 0 || shape.parts[0]?.length > MARKERS_PER_STEP) yield;
    }
    for (const [index, marker] of [...this.markers.values()].flat().entries()) {
      this.drawMarker(context, view, marker, 6);
      if (index % MARKERS_PER_STEP === 0) yield;
    }
  }

  /** Omits a label that would overlap that of a longer segment.
   * @param {CanvasRenderingContext2D} context @param {View} view @param {import("./map-roads.js").Label[]} labels @returns {void} */
  drawLabels(context, view, labels) {
    /** @type {import("./map-roads.js").Box[]} */
    const boxes = [];
    Object.assign(context, { font: FONT, textAlign: "center", textBaseline: "middle", lineWidth: 4, fillStyle: this.getColour("--text"), strokeStyle: this.getColour("--card") });
    for (const { name, angle, ...point } of labels.sort((left, right) => right.length - left.length).slice(0, MAX_LABEL_COUNT)) {
      const [[x, y], halfLength] = [this.convertToPixel(view, [point.x, point.y]), context.measureText(name).width / 2];
      const [halfWidth, halfHeight] = [Math.cos(angle), Math.sin(angle)].map((share) => Math.abs(share) * halfLength + 8);
      const box = { left: x - halfWidth, top: y - halfHeight, right: x + halfWidth, bottom: y + halfHeight };
      if (boxes.some((other) => doBoxesOverlap(box, other))) continue;
      boxes.push(box);
      context.save();
      context.translate(x, y);
      context.rotate(angle);
      context.strokeText(name, 0, 0);
      context.fillText(name, 0, 0);
      context.restore();
    }
  }

  /** @param {CanvasRenderingContext2D} context @param {View} view @param {Shape} shape @returns {void} */
  drawClosure(context, view, { kind, parts }) {
    if (kind === "point") return parts.flat().forEach((position) => this.drawMarker(context, view, { position, colour: "--error" }, 6));
    context.beginPath();
    for (const part of parts) {
      part.forEach((position, index) => {
        const [x, y] = this.convertToPixel(view, projectPosition(this.origin, position));
        context[index === 0 ? "moveTo" : "lineTo"](x, y);
      });
    }
    this.paintPath(context, "--error", kind === "area" ? 0.3 : 0, kind === "area" ? 1 : 4);
  }

  /** @param {CanvasRenderingContext2D} context @param {string} colour @param {number} fillOpacity @param {number} lineWidth @returns {void} */
  paintPath(context, colour, fillOpacity, lineWidth) {
    Object.assign(context, { fillStyle: this.getColour(colour), strokeStyle: this.getColour(colour), globalAlpha: fillOpacity, lineWidth });
    context.fill("evenodd");
    context.globalAlpha = 1;
    context.stroke();
  }

  /** @param {CanvasRenderingContext2D} context @param {View} view @param {Marker} marker @param {number} dotRadius in CSS pixels @returns {void} */
  drawMarker(context, view, { position, colour, radius = 0, opacity = 1 }, dotRadius) {
    const [x, y] = this.convertToPixel(view, projectPosition(this.origin, position));
    for (const [pixels, fillOpacity] of [[radius * view.scale, 0.2], [dotRadius, opacity]]) {
      if (pixels === 0 || x + pixels < 0 || y + pixels < 0 || x - pixels > view.width || y - pixels > view.height) continue;
      context.beginPath();
      context.arc(x, y, pixels, 0, 2 * Math.PI);
      this.paintPath(context, colour, fillOpacity, 1);
    }
  }

  /** @param {CanvasRenderingContext2D} context @returns {void} */
  drawScale(context) {
    const { scale, height } = this.view;
    const metres = 10 ** Math.floor(Math.log10(150 / scale));
    Object.assign(context, { fillStyle: this.getColour("--card"), font: FONT });
    context.fillRect(4, height - 30, Math.max(metres * scale, 56) + 8, 26);
    context.fillStyle = this.getColour("--text");
    context.fillRect(8, height - 10, metres * scale, 2);
    context.fillText(formatDistance(metres), 8, height - 15);
  }

  /** Selects the nearest marker that can be selected, or else the nearest road that is drawn.
   * @param {number} pixelX and pixelY are from the centre @param {number} pixelY @returns {void} */
  handleTap(pixelX, pixelY) {
    const { x, y, scale } = this.view;
    const point = [x + pixelX / scale, y + pixelY / scale];
    let [select, nearestDistance] = [/** @type {Marker["select"]} */ (undefined), TAP_RADIUS_PIXELS / 2 / scale];
    for (const marker of [...this.markers.values()].flat()) {
      const distance = Math.hypot(...projectPosition(this.origin, marker.position).map((value, axis) => value - point[axis]));
      if (marker.select && distance <= nearestDistance) [select, nearestDistance] = [marker.select, distance];
    }
    if (select) select();
    else this.onTap(unprojectPoint(this.origin, findNearestRoad(this.groups, point, TAP_RADIUS_PIXELS / scale, scale >= MIN_PATH_SCALE)?.point ?? point));
  }

  /** @returns {void} */
  listenToGestures() {
    /** @type {Map<number, number[]>} the pixels from the centre, by pointer ID */
    const pointers = new Map();
    let movement = 0;
    const getPixel = (/** @type {MouseEvent} */ event) => [event.offsetX - this.view.width / 2, event.offsetY - this.view.height / 2];
    this.canvas.addEventListener("pointerdown", (event) => {
      this.canvas.setPointerCapture(event.pointerId);
      movement = pointers.size > 0 ? Infinity : 0;
      pointers.set(event.pointerId, getPixel(event));
    });
    this.canvas.addEventListener("pointermove", (event) => {
      const [previous, [x, y]] = [pointers.get(event.pointerId), getPixel(event)];
      if (!previous) return;
      pointers.set(event.pointerId, [x, y]);
      const other = [...pointers].find(([id]) => id !== event.pointerId)?.[1];
      if (other) return this.zoom(Math.hypot(x - other[0], y - other[1]) / (Math.hypot(previous[0] - other[0], previous[1] - other[1]) || 1), other[0], other[1]);
      movement += Math.hypot(x - previous[0], y - previous[1]);
      this.isFitted &&= movement <= MAX_TAP_MOVEMENT_PIXELS;
      this.updateView({ x: this.view.x - (x - previous[0]) / this.view.scale, y: this.view.y - (y - previous[1]) / this.view.scale });
    });
    this.canvas.addEventListener("pointerup", (event) => {
      const [x, y] = getPixel(event);
      if (pointers.delete(event.pointerId) && movement <= MAX_TAP_MOVEMENT_PIXELS) this.handleTap(x, y);
    });
    this.canvas.addEventListener("pointercancel", (event) => pointers.delete(event.pointerId));
    this.canvas.addEventListener("wheel", (event) => {
      event.preventDefault();
      const [x, y] = getPixel(event);
      this.zoom(2 ** -Math.max(-0.5, Math.min(0.5, event.deltaY / 200)), x, y);
    }, { passive: false });
  }
}
