import type { Type } from "@chainsafe/ssz";

export type ShapeName = "base" | "extended" | "ledger";

/** One of the ordinary SSZ containers that SSZ-4 defines for a type. */
export interface Shape<Value> {
  name: ShapeName;
  type: Type<Value>;
  /** The byte index of each offset that identifies this shape, with its value. */
  offsets: [byteIndex: number, value: number][];
}

/** Selects a type's shape: by its first offsets when decoding, and otherwise by a value's fields. */
export class MultiShapeType<Value> {
  constructor(
    private readonly shapes: Shape<Value>[],
    readonly getShapeName: (value: Value) => ShapeName,
  ) {}

  deserialize(bytes: Uint8Array): Value {
    const view = new DataView(bytes.buffer, bytes.byteOffset, bytes.byteLength);
    const shape = this.shapes.find(({ offsets }) => offsets.every(([byteIndex, value]) => view.getUint32(byteIndex, true) === value));
    if (shape === undefined) throw new Error("the first offsets fit no shape, expected those of SSZ-4");
    return shape.type.deserialize(bytes);
  }

  serialize(value: Value): Uint8Array {
    return this.getType(value).serialize(value);
  }

  hashTreeRoot(value: Value): Uint8Array {
    return this.getType(value).hashTreeRoot(value);
  }

  private getType(value: Value): Type<Value> {
    const name = this.getShapeName(value);
    const shape = this.shapes.find((candidate) => candidate.name === name);
    if (shape === undefined) throw new Error(`shape=${name} is not declared`);
    return shape.type;
  }
}
