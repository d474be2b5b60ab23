// Reads compiled map layers, only to draw them. internal/roadmap/graph/format.go defines the format.

/** @typedef {import("./geodata.js").Position} Position */
/** @typedef {import("./geodata.js").Shape} Shape */

const HEADER = [0x89, 0x43, 0x4d, 0x41, 0x50, 0x0d, 0x0a, 1];
const SECTION_COUNT = 7;
const CHECKSUM_SIZE = 8;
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
    for (let [value, shift] = [0, 0]; this.hasData(); shift += 7) {
      const byte = this.bytes[this.offset++];
      value |= (byte & 0x7f) << shift;
      if (byte < 0x80) return value >>> 0;
    }
    throw new Error("The compiled map is truncated.");
  }

  /** @returns {Uint8Array} */
  readBytes() {
    const size = this.readUint();
    return this.bytes.subarray(this.offset, (this.offset += size));
  }

  /** @param {number[]} previous @returns {number[]} in units of the format */
  readDelta(previous) {
    return previous.map((units) => {
      const delta = this.readUint();
      return (units + ((delta >>> 1) ^ -(delta & 1))) | 0;
    });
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

/** @param {Uint8Array} topology @param {Uint8Array} geometry @param {Uint8Array} texts @returns {Shape[]} */
function readRoads(topology, geometry, texts) {
  if (topology.length === 0) return [];
  const [edges, records] = [new Decoder(topology), new Decoder(geometry)];
  const [, edgeCount, styleCount] = [edges.readUint(), edges.readUint(), edges.readUint()];
  for (let index = 0; index < 4 * styleCount; index++) edges.readUint();
  /** @type {number[][]} */
  const nodes = [];
  /** @type {Map<number, string>} */
  const names = new Map();
  const readNode = () => {
    const distance = edges.readUint();
    if (distance === 0) nodes.push(edges.readDelta(nodes[nodes.length - 1] ?? [0, 0]));
    return nodes[nodes.length - Math.max(distance, 1)];
  };
  return Array.from({ length: edgeCount }, () => {
    const [from, to, textOffset] = [readNode(), readNode(), records.readUint()];
    for (let index = 0; index < 3; index++) edges.readUint(); // the length, the style and the size of the record
    const name = names.get(textOffset) ?? textDecoder.decode(new Decoder(texts, textOffset).readBytes());
    names.set(textOffset, name);
    return { kind: "line", parts: [[from, ...records.readDeltas(from), to].map(convertPosition)], name, isRoad: true, isBlocked: false };
  });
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

/** @param {Uint8Array} bytes compiled layers and text documents in any order @returns {{shapes: Shape[], texts: Uint8Array[]}} */
export function readCompiledLayers(bytes) {
  const [layers, texts] = [/** @type {Shape[][]} */ ([]), /** @type {Uint8Array[]} */ ([])];
  let textStart = 0;
  for (let offset = bytes.indexOf(HEADER[0]); offset >= 0; offset = bytes.indexOf(HEADER[0], Math.max(offset + 1, textStart))) {
    if (!HEADER.every((byte, index) => bytes[offset + index] === byte)) continue;
    const decoder = new Decoder(bytes, offset + HEADER.length);
    const [, topology, geometry, names, closures] = Array.from({ length: SECTION_COUNT }, () => decoder.readBytes());
    layers.push(readRoads(topology, geometry, names), readClosures(closures));
    texts.push(bytes.subarray(textStart, offset));
    textStart = decoder.offset + CHECKSUM_SIZE;
  }
  return { shapes: layers.flat(), texts: [...texts, bytes.subarray(textStart)].filter((text) => text.length > 0) };
}
