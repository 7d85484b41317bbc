
pub fn canonicalize(path: &Path) -> io::Result<PathBuf> {
    extern "C" {
        fn realpath(path: *const libc::c_char, to: *mut libc::c_char) -> *mut libc::c_char;
    }
    run_path_with_cstr(path, &|path| unsafe {
        let resolved = realpath(path.as_ptr(), ptr::null_mut());
        if resolved.is_null() {
            return Err(io::Error::last_os_error());
        }
        let owned = PathBuf::from(OsStr::from_bytes(CStr::from_ptr(resolved).to_bytes()));
        libc::free(resolved.cast());
        Ok(owned)
    })
}
