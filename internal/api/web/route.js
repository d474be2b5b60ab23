// A route: its drawing over the map, its roads and its downloads.
import { createContainer, createElement, createSvgElement, createTable } from "./dom.js";
import { createDownload, formatGpx } from "./download.js";
import { formatDistance } from "./format.js";
import { readShapes } from "./geodata.js";
import { measureSegmentOffset, projectPosition } from "./projection.js";

/** @typedef {import("./geodata.js").Position} Position */
/** @typedef {import("./geodata.js").Shape} Shape */
/** @typedef {import("./geodata.js").Layer} Layer */
/** @typedef {{distance_m: number, start_offset_m: number, end_offset_m: number, flooded_segment_count: number, profile?: string, road_notes?: string,
 *   closures_version?: string}} RouteProperties */

const MAX_ROAD_OFFSET_METRES = 1;
const MIN_EXTENT_METRES = 200;
const MAP_SIZE = 300;
const MAP_MARGIN = 36;

/** @param {Position} position @param {Position[]} segment @returns {number} in metres */
function measureOffset(position, segment) {
  const [[x, y], [endX, endY]] = segment.map((end) => projectPosition(position, end));
  return measureSegmentOffset(x, y, endX, endY).distance;
}

/** @param {Shape} shape @returns {Position[][]} */
const listSegments = ({ parts }) => parts.flatMap((part) => part.slice(1).map((end, index) => [part[index], end]));

/** @param {Position} position @returns {string} */
const formatKey = ([longitude, latitude]) => `${Math.round(longitude * 1e7)},${Math.round(latitude * 1e7)}`;

/** @param {Shape} route @param {Shape[]} shapes @returns {{name: string, metres: number}[]} in the order of travel */
function listRoads(route, shapes) {
  const roadSegments = shapes.filter(({ isRoad, isBlocked, name }) => isRoad && !isBlocked && name).flatMap((road) => listSegments(road).map((segment) => ({ name: road.name, segment })));
  /** @type {Map<string, typeof roadSegments>} */
  const segmentsByVertex = new Map(route.parts.flat().map((position) => [formatKey(position), []]));
  for (const entry of roadSegments) for (const end of entry.segment) segmentsByVertex.get(formatKey(end))?.push(entry);
  /** @type {{name: string, metres: number}[]} */
  const roads = [];
  for (const ends of listSegments(route)) {
    // Only a route within one segment has no vertex of its road.
    const candidates = segmentsByVertex.size > 2 ? ends.flatMap((end) => segmentsByVertex.get(formatKey(end)) ?? []) : roadSegments;
    const name = candidates.find(({ segment }) => ends.every((end) => measureOffset(end, segment) < MAX_ROAD_OFFSET_METRES))?.name ?? "Unnamed road";
    if (roads[roads.length - 1]?.name !== name) roads.push({ name, metres: 0 });
    roads[roads.length - 1].metres += Math.hypot(...projectPosition(ends[0], ends[1]));
  }
  return roads;
}

/** A district has too many roads to draw or search on a phone.
 * @param {Shape} route @param {Layer[]} layers @returns {Shape[]} all closures, and the roads that the drawing of route can show */
function selectNearShapes(route, layers) {
  const [origin] = route.parts[0];
  const reach = 2 * route.parts.flat().reduce((largest, position) => Math.max(largest, Math.hypot(...projectPosition(origin, position))), MIN_EXTENT_METRES);
  const shapes = layers.flatMap(({ closures }) => closures);
  for (const { coordinates, starts, getName } of layers.flatMap(({ tables }) => tables)) {
    for (let section = 0; section < starts.length - 1; section++) {
      const part = [];
      for (let index = starts[section]; index < starts[section + 1]; index += 2) part.push([coordinates[index], coordinates[index + 1]]);
      const points = part.map((position) => projectPosition(origin, position));
      if ([0, 1].every((axis) => points.some((point) => point[axis] >= -reach) && points.some((point) => point[axis] <= reach))) {
        shapes.push({ kind: "line", parts: [part], name: getName(section), isRoad: true, isBlocked: false });
      }
    }
  }
  return shapes;
}

/** @param {Shape} route @param {Shape[]} shapes @returns {SVGElement} */
function drawMap(route, shapes) {
  const positions = route.parts.flat();
  const [[left, right], [top, bottom]] = [0, 1].map((axis) => {
    const values = positions.map((position) => projectPosition(positions[0], position)[axis]).sort((a, b) => a - b);
    return [values[0], values[values.length - 1]];
  });
  const extent = Math.max(right - left, bottom - top, MIN_EXTENT_METRES);
  const [scale, center] = [(MAP_SIZE - 2 * MAP_MARGIN) / extent, [(left + right) / 2, (top + bottom) / 2]];
  /** @param {Position} position @returns {number[]} */
  const computePixel = (position) => projectPosition(positions[0], position).map((metres, axis) => Math.round(10 * ((metres - center[axis]) * scale + MAP_SIZE / 2)) / 10);
  /** @param {Shape} shape @returns {string} */
  const formatPath = ({ kind, parts }) => parts.filter((part) => part.length > 0).map((part) => (
    kind === "point" ? part.map((position) => `M${computePixel(position)}h0`).join("") : `M${part.map(computePixel).join("L")}`)).join("");
  const endpoints = [positions[0], positions[positions.length - 1]].map(computePixel).flatMap(([x, y], index) => [
    createSvgElement("circle", { cx: x, cy: y, r: 9 }), createSvgElement("text", { x, y: y + 4, class: "endpoint" }, "AB"[index]),
  ]);
  const scaleMetres = 10 ** Math.floor(Math.log10(extent * 0.8));
  const map = createSvgElement("svg", { class: "map", viewBox: `0 0 ${MAP_SIZE} ${MAP_SIZE}`, role: "img", "aria-label": "The route from A to B, with north at the top" });
  map.append(
    createSvgElement("path", { class: "road", d: shapes.filter(({ isRoad }) => isRoad).map(formatPath).join("") }),
    ...shapes.filter(({ isBlocked }) => isBlocked).map((shape) => createSvgElement("path", { class: `blocked ${shape.kind}`, d: formatPath(shape) })),
    createSvgElement("path", { class: "route", d: formatPath(route) }),
    ...endpoints,
    createSvgElement("path", { d: `M8,${MAP_SIZE - 12}v4h${scaleMetres * scale}v-4` }),
    createSvgElement("text", { x: 8, y: MAP_SIZE - 16 }, formatDistance(scaleMetres)),
    createSvgElement("text", { x: MAP_SIZE - 26, y: 16 }, "N ↑"),
  );
  return map;
}

/** @param {string} output of route @param {RouteProperties} properties @param {string} stem @param {Layer[]} layers empty if unknown
 * @param {string} [time] of the job, which tells the files of one trip apart @returns {Element[]} */
export function createRoute(output, properties, stem, layers, time) {
  const [route] = readShapes(output);
  const nearShapes = selectNearShapes(route, layers);
  const fileName = `${stem}-route${time ? `-${time.replace(/[-:]/g, "")}` : ""}`;
  const trackName = [stem, time, `closures: ${(properties.closures_version ?? "none").replace("sha256:", "").slice(0, 8)}`].filter(Boolean).join(", ");
  const track = route.parts.map((part) => part.map(([longitude, latitude]) => ({ latitude, longitude })));
  const offsets = `The road is ${formatDistance(properties.start_offset_m)} from your start, and ${formatDistance(properties.end_offset_m)} from your destination.`;
  const legend = layers.length > 0 ? "Red is flooded or blocked." : "This browser does not have the map, so it shows no roads or floods.";
  return [
    createElement("h3", `${formatDistance(properties.distance_m)} from A to B${properties.profile ? ` (${properties.profile})` : ""}`),
    ...(properties.road_notes ? [createElement("p", `Notes on these roads: ${properties.road_notes}`, "notice warning")] : []),
    drawMap(route, nearShapes),
    createElement("p", `${legend} ${offsets}`, "hint"),
    ...(layers.length > 0 ? [createTable(["Road", "Distance"], listRoads(route, nearShapes).map(({ name, metres }) => [name, formatDistance(metres)]))] : []),
    createContainer("div", "controls", [
      createDownload("Download GPX", fileName, "gpx", () => [formatGpx(trackName, [], track)]),
      createDownload("GeoJSON", fileName, "geojson", () => [output]),
    ]),
  ];
}
