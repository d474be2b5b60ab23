// Reads compiled map layers, only to draw them. internal/roadmap/graph/format.go defines the format.

/** @typedef {import("./geodata.js").Position} Position */
/** @typedef {import("./geodata.js").Shape} Shape */

const HEADER = [0x89, 0x43, 0x4d, 0x41, 0x50, 0x0d, 0x0a, 1];
const SECTION_COUNT = 7;
const CHECKSUM_SIZE = 8;
const STREET_FLAG = 1;
const UNITS_PER_DEGREE = 1e7;
const METRES_PER_DEGREE = 111_195;
const CIRCLE_EDGE_COUNT = 32;
/** @type {Shape["kind"][]} by the number of a closure's kind; barriers follow */
const CLOSURE_KINDS = ["point", "line", "area", "area"];

class Decoder {
  /** @param {Uint8Array} bytes @param {number} [offset] */
  constructor(bytes, offset = 0) {
    this.bytes = bytes;
    this.offset = offset;
  }

  /** @returns {boolean} */
  hasData() {
    return this.offset < this.bytes.length;
  }

  /** @returns {number} */
  readUint() {
    for (let value = 0, shift = 0; this.hasData(); shift += 7) {
      const byte = this.bytes[this.offset++];
      value |= (byte & 0x7f) << shift;
      if (byte < 0x80) return value >>> 0;
    }
    throw new Error("The compiled map is truncated.");
  }

  /** @returns {number} */
  readInt() {
    const value = this.readUint();
    return (value >>> 1) ^ -(value & 1);
  }

  /** @returns {Uint8Array} */
  readBytes() {
    const size = this.readUint();
    return this.bytes.subarray(this.offset, (this.offset += size));
  }

  /** @param {number[]} previous @returns {number[]} in units of the format */
  readDelta(previous) {
    return previous.map((units) => (units + this.readInt()) | 0);
  }

  /** @param {number[]} origin @returns {number[][]} in units of the format */
  readDeltas(origin) {
    const positions = [];
    for (let [count, previous] = [this.readUint(), origin]; count > 0; count--) positions.push((previous = this.readDelta(previous)));
    return positions;
  }
}

const textDecoder = new TextDecoder();

/** @param {number[]} units @returns {Position} */
const convertPosition = ([x, y]) => [x / UNITS_PER_DEGREE, y / UNITS_PER_DEGREE];

/** A district has 150,000 sections between junctions, which as Shapes would take a phone seconds to allocate.
 * @typedef {object} RoadTable
 * @property {Float64Array} coordinates the longitude and latitude of each position in turn
 * @property {Uint32Array} starts the index in coordinates of each section, and their end
 * @property {Uint8Array} isStreet 1 for a section whose class is for vehicles
 * @property {(section: number) => string} getName */

/** @param {Uint8Array} topology @param {Uint8Array} geometry @param {Uint8Array} texts @returns {RoadTable} */
function readRoads(topology, geometry, texts) {
  const [edges, records] = [new Decoder(topology), new Decoder(geometry)];
  const [nodeCount, edgeCount, styleCount] = [edges.readUint(), edges.readUint(), edges.readUint()];
  const styleFlags = Array.from({ length: styleCount }, () => [edges.readUint(), edges.readUint(), edges.readUint(), edges.readUint()][2]);
  const [nodes, coordinates] = [new Int32Array(2 * nodeCount + 2), new Float64Array(4 * edgeCount + geometry.length)]; // nodes starts with the origin
  const [starts, textOffsets, isStreet] = [new Uint32Array(edgeCount + 1), new Uint32Array(edgeCount), new Uint8Array(edgeCount)];
  let [nodeEnd, end] = [2, 0];
  const readNode = () => {
    const distance = edges.readUint();
    for (let axis = 0; axis < 2 && distance === 0; axis++, nodeEnd++) nodes[nodeEnd] = nodes[nodeEnd - 2] + edges.readInt();
    return nodeEnd - 2 * Math.max(distance, 1);
  };
  const addPosition = (/** @type {number} */ x, /** @type {number} */ y) => {
    coordinates[end++] = x / UNITS_PER_DEGREE;
    coordinates[end++] = y / UNITS_PER_DEGREE;
  };
  for (let edge = 0; edge < edgeCount; edge++) {
    const from = readNode();
    const to = readNode();
    edges.readUint(); // the length
    isStreet[edge] = styleFlags[edges.readUint()] & STREET_FLAG;
    edges.readUint(); // the size of the record
    textOffsets[edge] = records.readUint();
    let x = nodes[from];
    let y = nodes[from + 1];
    addPosition(x, y);
    for (let count = records.readUint(); count > 0; count--) addPosition((x = (x + records.readInt()) | 0), (y = (y + records.readInt()) | 0));
    addPosition(nodes[to], nodes[to + 1]);
    starts[edge + 1] = end;
  }
  return { coordinates: coordinates.slice(0, end), starts, isStreet, getName: (edge) => textDecoder.decode(new Decoder(texts, textOffsets[edge]).readBytes()) };
}

/** @param {Position} centre @param {number} radius in metres @returns {Position[]} */
function makeCircle([longitude, latitude], radius) {
  return Array.from({ length: CIRCLE_EDGE_COUNT + 1 }, (_, index) => {
    const [angle, degrees] = [(2 * Math.PI * index) / CIRCLE_EDGE_COUNT, radius / METRES_PER_DEGREE];
    return [longitude + (degrees * Math.cos(angle)) / Math.cos((latitude * Math.PI) / 180), latitude + degrees * Math.sin(angle)];
  });
}

/** @param {Uint8Array} section @returns {Shape[]} */
function readClosures(section) {
  /** @type {Shape[]} */
  const shapes = [];
  for (const list = new Decoder(section); list.hasData();) {
    const [kind, origin] = [CLOSURE_KINDS[list.readUint()], list.readDelta([0, 0])];
    list.readDelta(origin); // the other corner
    const body = new Decoder(list.readBytes());
    const [, radius, name] = [body.readUint(), body.readUint() / 10, textDecoder.decode(body.readBytes())];
    const parts = [];
    while (body.hasData()) parts.push(body.readDeltas(origin).map(convertPosition));
    if (kind) shapes.push({ kind, parts, name, isRoad: false, isBlocked: true });
    if (radius > 0) shapes.push({ kind: "area", parts: [makeCircle(parts[0][0], radius)], name, isRoad: false, isBlocked: true });
  }
  return shapes;
}

/** @param {Uint8Array} bytes compiled layers and text documents in any order @returns {{tables: RoadTable[], closures: Shape[], texts: Uint8Array[]}} */
export function readCompiledLayers(bytes) {
  const [tables, layers, texts] = [/** @type {RoadTable[]} */ ([]), /** @type {Shape[][]} */ ([]), /** @type {Uint8Array[]} */ ([])];
  let textStart = 0;
  for (let offset = bytes.indexOf(HEADER[0]); offset >= 0; offset = bytes.indexOf(HEADER[0], Math.max(offset + 1, textStart))) {
    if (!HEADER.every((byte, index) => bytes[offset + index] === byte)) continue;
    const decoder = new Decoder(bytes, offset + HEADER.length);
    const [, topology, geometry, names, closures] = Array.from({ length: SECTION_COUNT }, () => decoder.readBytes());
    if (topology.length > 0) tables.push(readRoads(topology, geometry, names));
    layers.push(readClosures(closures));
    texts.push(bytes.subarray(textStart, offset));
    textStart = decoder.offset + CHECKSUM_SIZE;
  }
  return { tables, closures: layers.flat(), texts: [...texts, bytes.subarray(textStart)].filter((text) => text.length > 0) };
}
