//! A fixed array of shards that is cheap to copy, so that readers keep one version while the next is made.

use std::sync::Arc;

/// So many groups, each of so many shards. A write to a copy clones one group and one shard: about 190 pointers, if there
/// are a million items.
const WIDTH: usize = 128;
pub(crate) const SHARDS: usize = WIDTH * WIDTH;

type Fan<T> = [Arc<T>; WIDTH];

pub(crate) struct ShardGrid<T: ?Sized>(Arc<Fan<Fan<T>>>);

impl<T: ?Sized> Clone for ShardGrid<T> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}

impl<T: ?Sized> Default for ShardGrid<T>
where
    Arc<T>: Default,
{
    fn default() -> Self {
        Self(fan(fan(Arc::default())))
    }
}

fn fan<T: ?Sized>(each: Arc<T>) -> Arc<Fan<T>> {
    Arc::new(std::array::from_fn(|_| Arc::clone(&each)))
}

fn differing<'a, T: ?Sized>((own, other): (&'a Fan<T>, &'a Fan<T>)) -> impl Iterator<Item = (&'a T, &'a T)> {
    own.iter()
        .zip(other)
        .filter(|(own, other)| !Arc::ptr_eq(own, other))
        .map(|(own, other)| (&**own, &**other))
}

impl<T: ?Sized> ShardGrid<T> {
    #[inline]
    pub fn get(&self, number: usize) -> &T {
        &self.0[number / WIDTH][number % WIDTH]
    }

    pub fn get_mut(&mut self, number: usize) -> &mut Arc<T> {
        &mut Arc::make_mut(&mut Arc::make_mut(&mut self.0)[number / WIDTH])[number % WIDTH]
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.iter().flat_map(|group| group.iter()).map(|shard| &**shard)
    }

    /// The shards that the two do not share, in pairs.
    pub fn unshared<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (&'a T, &'a T)> {
        differing((&self.0, &other.0)).flat_map(differing)
    }
}
