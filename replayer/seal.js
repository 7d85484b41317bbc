// spec.md: "seal.txt", and its signature.
import { createPublicKey, verify } from "node:crypto";
import { demand, utf8 } from "./bytes.js";

/**
 * @typedef {Record<"job" | "name" | "assurance" | "sealedAt" | "contract" | "submittedKernel" | "subtrees" |
 *   "result" | "poolKey" | "version", string> & {leastLevel?: string}} Seal
 */

const LABEL = "[^\\x00-\\x1f\\x7f-\\x9f]{0,256}";
const HEX = "[0-9a-f]{64}";
const SEAL = new RegExp(
  `^tidepool/(?<version>[12])/seal
job: (?<job>${LABEL})
name: (?<name>${LABEL})
assurance: (?<assurance>${LABEL})
sealed-at: (?<sealedAt>\\d{4}-\\d\\d-\\d\\dT\\d\\d:\\d\\d:\\d\\dZ)
contract: (?<contract>${HEX})
submitted-kernel: (?<submittedKernel>${HEX})
(?:least-level: (?<leastLevel>[1-9]|10)
)?subtrees: (?<subtrees>${HEX})
result: (?<result>${HEX})
pool-key: (?<poolKey>${HEX}|none)
$`,
  "u",
);

/** @param {Buffer} bytes */
export function parseSeal(bytes) {
  const seal = /** @type {Seal | undefined} */ (SEAL.exec(utf8(bytes))?.groups);
  demand(seal, "it is not the lines of a seal of version 1 or 2");
  demand(seal.version === (seal.leastLevel ? "2" : "1"), "it is not of the lowest version that can hold it");
  demand(new Date(seal.sealedAt).toJSON() === seal.sealedAt.replace("Z", ".000Z"), "its time does not exist");
  return seal;
}

/** @param {string} poolKey @param {Buffer} statement @param {Buffer} signature */
export function checkSignature(poolKey, statement, signature) {
  const x = Buffer.from(poolKey, "hex").toString("base64url");
  const key = createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x } });
  demand(verify(null, statement, key, signature), "it is not the pool key's signature of seal.txt");
}
