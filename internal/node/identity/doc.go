// Package identity creates, stores and verifies the keys of a mesh.
//
// The administrator key signs one invite key per generation, and an invite key
// signs device keys. The resulting certificate proves admission, so a device
// that has joined does not keep the invite. Each generation has a second invite, whose
// devices can only attach, with a guest's rights.
//
// # IDs and key files
//
// The mesh ID is a hash of the administrator's public key. A device ID is a 64-bit hash of the device
// key and a random instance number, followed by a 64-bit hash of the key alone. Revocation matches the
// second half. A hostile device could draw a new instance number, so only revocation, and not
// abandonment, keeps it out.
//
// Key files have mode 0600, a format version and a checksum, and are replaced atomically.
//
// # Administration
//
// The invite is derived from the administrator key locally. The node that receives a signed command
// checks it; the other members trust that node's proposal, as they trust any member.
//
// Each command has a generation, above those of all earlier commands and invites. A replacement hands out the invite of
// its generation. Every command also uses that invite to certify members again, so their handshakes prove its order.
// The record beside the administrator key keeps the generations apart where no view can: across restores and forks.
package identity
