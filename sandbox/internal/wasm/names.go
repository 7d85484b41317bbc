package wasm

// FunctionNames returns the names that a module gives its functions, by index, as far as they can be read.
func FunctionNames(binary []byte) (names map[uint32]string) {
	const functionNames = 1
	names = map[uint32]string{}
	defer catch(new(error))
	file := reader{binary}
	for file.bytes(uint32(len(magic + version))); !file.done(); {
		id, section := file.byte(), reader{file.sized()}
		if id != customSection || section.name() != "name" {
			continue
		}
		for !section.done() {
			if kind, list := section.byte(), (reader{section.sized()}); kind == functionNames {
				for range list.u32() {
					index := list.u32()
					names[index] = string(list.sized())
				}
			}
		}
	}
	return names
}
