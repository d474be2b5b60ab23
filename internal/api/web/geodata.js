// Reads the maps that route reads, only to draw them and to name roads. No route depends on this file.
import { readCompiledLayers } from "./compiled.js";

/** @typedef {number[]} Position longitude and latitude */
/** @typedef {Record<string, unknown>} Tags */
/** @typedef {{kind: "point" | "line" | "area", parts: Position[][], name: string, isRoad: boolean, isBlocked: boolean}} Shape */
/** @typedef {{id: number | string, type: string, lat: number, lon: number, nodes?: (number | string)[], geometry?: ({lat: number, lon: number} | null)[], tags?: Tags}} OsmElement */
/** @typedef {{type?: string, coordinates?: unknown[], geometry?: GeoJson, geometries?: GeoJson[], features?: GeoJson[], elements?: OsmElement[],
 *   properties?: Tags & {tags?: Tags}}} GeoJson */

const BLOCKING_WORD = /^(is)?(road)?(flood(s|ed|ing)?(waters?|area|extent|road|depth)?|inund\p{L}+|inond\p{L}+|alagad.|überflutet|banjir|submerged|(under)?water(depth)?|closed|blocked|(im|un|not)passable|washedout)$/u;
const TRUE_VALUE = /^(true|yes|y|flooded|0*[1-9].*|0*\.\d*[1-9].*)$/;
/** @type {Record<string, [Shape["kind"], number] | undefined>} the kind and the nesting depth of each geometry's positions */
const GEOMETRIES = {
  Point: ["point", 0], MultiPoint: ["point", 1], LineString: ["line", 1], MultiLineString: ["line", 2], Polygon: ["area", 2], MultiPolygon: ["area", 3],
};

/** @param {[string, unknown]} tag @returns {boolean} */
function isBlockingTag(tag) {
  const [key, value] = [tag[0].toLowerCase().replace(/\P{L}/gu, ""), String(tag[1]).toLowerCase()];
  if (key === "passable" || key === "trafficable") return ["false", "no", "0"].includes(value);
  return /(status|condition|^state)$/.test(key) ? BLOCKING_WORD.test(value.replace(/\P{L}/gu, "")) : BLOCKING_WORD.test(key) && TRUE_VALUE.test(value);
}

/** @param {Shape["kind"]} kind @param {Position[][]} parts @param {Tags} tags @returns {Shape} */
function createShape(kind, parts, tags) {
  const isOtherFeature = ["waterway", "building", "natural", "landuse", "railway", "barrier", "boundary", "power", "amenity", "leisure"].some((key) => tags[key]);
  const isRoad = kind === "line" && (Boolean(tags.highway) || !isOtherFeature);
  return { kind, parts, name: String(tags.name ?? tags.Name ?? tags.NAME ?? tags.ref ?? ""), isRoad, isBlocked: Object.entries(tags).some(isBlockingTag) };
}

/** @param {OsmElement[]} elements @returns {Shape[]} */
function readElements(elements) {
  const nodes = new Map(elements.filter(({ type }) => type === "node").map((node) => [node.id, node]));
  return elements.flatMap((element) => {
    if (Object.keys(element.tags ?? {}).length === 0) return [];
    /** @type {Position[][]} */
    const parts = [[]];
    for (const node of element.type === "node" ? [element] : element.geometry ?? element.nodes?.map((id) => nodes.get(id)) ?? []) {
      if (node) parts[parts.length - 1].push([node.lon, node.lat]);
      else parts.push([]); // the way leaves the export
    }
    return [createShape(element.type === "node" ? "point" : "line", parts, element.tags ?? {})];
  });
}

/** @param {string} text OSM XML @returns {Shape[]} */
function readXml(text) {
  return readElements(Array.from(new DOMParser().parseFromString(text, "text/xml").querySelectorAll("node, way"), (element) => {
    const [nodes, tags] = [/** @type {string[]} */ ([]), /** @type {Tags} */ ({})];
    for (let child = element.firstElementChild; child; child = child.nextElementSibling) {
      if (child.tagName === "nd") nodes.push(child.getAttribute("ref") ?? "");
      else tags[child.getAttribute("k") ?? ""] = child.getAttribute("v");
    }
    return { id: element.id, type: element.tagName, lat: Number(element.getAttribute("lat")), lon: Number(element.getAttribute("lon")), nodes, tags };
  }));
}

/** @param {GeoJson} object @param {Tags} [tags] of the enclosing feature @returns {Shape[]} */
function readObject({ type = "", coordinates, geometry, geometries, features, elements, properties }, tags = {}) {
  if (elements) return readElements(elements);
  if (geometry) return readObject(geometry, { ...properties, ...properties?.tags });
  const [kind, depth] = GEOMETRIES[type] ?? [];
  if (kind && coordinates) return [createShape(kind, /** @type {Position[][]} */ ([[coordinates]].flat(depth)), tags)];
  return (features ?? geometries ?? []).flatMap((member) => readObject(member, tags));
}

/** @param {string} text concatenated GeoJSON, Overpass JSON and OSM XML documents @returns {Shape[]} */
export function readShapes(text) {
  /** @type {Shape[][]} */
  const documents = [];
  let [depth, startIndex] = [0, 0];
  for (const { 0: token, index = 0 } of text.matchAll(/<osm[\s>][^]*?<\/osm>|"[^"\\]*(?:\\.[^"\\]*)*"|[{}]/g)) {
    if (token.startsWith("<")) documents.push(readXml(token));
    if (token === "{" && depth === 0) startIndex = index;
    depth += Number(token === "{") - Number(token === "}");
    if (token === "}" && depth === 0) documents.push(readObject(JSON.parse(text.slice(startIndex, index + 1))));
  }
  return documents.flat();
}

/** @typedef {import("./compiled.js").RoadTable} RoadTable */
/** @typedef {{tables: RoadTable[], closures: Shape[]}} Layer */

/** @param {Shape[]} roads @returns {RoadTable} */
function makeRoadTable(roads) {
  const sections = roads.flatMap(({ parts, name }) => parts.filter((part) => part.length > 1).map((part) => ({ part, name })));
  const starts = new Uint32Array(sections.length + 1);
  sections.forEach(({ part }, index) => (starts[index + 1] = starts[index] + 2 * part.length));
  const coordinates = Float64Array.from(sections.flatMap(({ part }) => part.flatMap((position) => position.slice(0, 2))));
  return { coordinates, starts, isStreet: new Uint8Array(sections.length).fill(1), getName: (section) => sections[section].name };
}

/** @param {Blob} file compiled layers, and text in UTF-8 or in UTF-16 with a byte-order mark @returns {Promise<Layer>} */
export async function loadLayer(file) {
  const { tables, closures, texts } = readCompiledLayers(new Uint8Array(await file.arrayBuffer()));
  const shapes = texts.flatMap((bytes) => readShapes(new TextDecoder({ 0xff: "utf-16le", 0xfe: "utf-16be" }[bytes[0]]).decode(bytes)));
  const textTable = makeRoadTable(shapes.filter(({ isRoad, isBlocked }) => isRoad && !isBlocked));
  return { tables: textTable.isStreet.length > 0 ? [...tables, textTable] : tables, closures: closures.concat(shapes.filter(({ isBlocked }) => isBlocked)) };
}
