
/// The calls that keep a size or an address in memory, where the sandbox reads and writes only 32 bits. The kit's src/wasi.c has them.
mod wide {
    extern "C" {
        pub fn __wasi_args_get(starts: usize, text: usize) -> u16;
        pub fn __wasi_args_sizes_get(count: usize, bytes: usize) -> u16;
        pub fn __wasi_fd_read(file: i32, pieces: usize, count: usize, moved: usize) -> u16;
        pub fn __wasi_fd_write(file: i32, pieces: usize, count: usize, moved: usize) -> u16;
        pub fn __wasi_fd_pread(file: i32, pieces: usize, count: usize, offset: i64, moved: usize) -> u16;
        pub fn __wasi_fd_pwrite(file: i32, pieces: usize, count: usize, offset: i64, moved: usize) -> u16;
        pub fn __wasi_fd_readdir(file: i32, to: usize, room: usize, from: i64, size: usize) -> u16;
        pub fn __wasi_poll_oneoff(asked: usize, events: usize, count: usize, happened: usize) -> u16;
    }
}
