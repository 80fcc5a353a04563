import type { Type } from "@chainsafe/ssz";

/** The position of a container's first offset, and its value in each shape. */
interface FirstOffset {
  byteIndex: number;
  base: number;
  extended: number;
}

/** Selects one of the two ordinary SSZ containers that SSZ-4 defines for a type. */
export class TwoShapeType<Base, Extended extends Base> {
  constructor(
    private readonly base: Type<Base>,
    private readonly extended: Type<Extended>,
    private readonly firstOffset: FirstOffset,
    private readonly hasExtendedFields: (value: Base) => boolean,
  ) {}

  isExtended(value: Base): value is Extended {
    return this.hasExtendedFields(value);
  }

  deserialize(bytes: Uint8Array): Base {
    const { byteIndex, base, extended } = this.firstOffset;
    const offset = new DataView(bytes.buffer, bytes.byteOffset, bytes.byteLength).getUint32(byteIndex, true);
    if (offset === base) return this.base.deserialize(bytes);
    if (offset === extended) return this.extended.deserialize(bytes);
    throw new Error(`first offset=${offset}, expected ${base} or ${extended}`);
  }

  serialize(value: Base): Uint8Array {
    return this.isExtended(value) ? this.extended.serialize(value) : this.base.serialize(value);
  }

  hashTreeRoot(value: Base): Uint8Array {
    return this.isExtended(value) ? this.extended.hashTreeRoot(value) : this.base.hashTreeRoot(value);
  }
}
