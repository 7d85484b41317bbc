// Package pagecache lets a check of a disk get past the system's cache.
package pagecache
