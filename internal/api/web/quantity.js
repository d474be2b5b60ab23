// A quantity that a person types, with either decimal mark.

const DIGIT_ZEROS = [0x660, 0x6f0, 0x966, 0x9e6, 0x1040, 0xff10];

/** @param {string} text @returns {string} text with ASCII digits and a decimal point */
export const normalizeQuantity = (text) => text.replace(/[,٫]/g, ".").replace(/\p{Nd}/gu, (digit) => {
  const zero = DIGIT_ZEROS.find((code) => digit.charCodeAt(0) >= code && digit.charCodeAt(0) <= code + 9);
  return zero ? String(digit.charCodeAt(0) - zero) : digit;
});

/** @param {string} text @returns {string} a message if its mark may group thousands, or "" */
export function checkMark(text) {
  const quantity = normalizeQuantity(text.trim());
  if (!/^[1-9]\d{0,2}\.\d{3}$/.test(quantity)) return "";
  const decimal = quantity.endsWith("0") ? text.trim().slice(0, -1).replace(/0$/, "") : `${text.trim()}0`;
  return `${text} can be read in two ways. Type ${quantity.replace(".", "")}, or ${decimal} if it has decimals.`;
}

/** @param {string} text @returns {string} what is wrong with the quantity, or "" */
export function checkQuantity(text) {
  if (text === "") return "Type the quantity, or remove this item. Type 0 if none is left.";
  return /^\d{1,12}(\.\d{1,6})?$/.test(normalizeQuantity(text)) ? checkMark(text) : "Type only a number, such as 1200 or 12.5.";
}
