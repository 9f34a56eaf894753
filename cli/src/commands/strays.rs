//! Words and input that may not be what their sender meant to send. Every command that sends has these guards.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use alibi_base::BadInput;
use alibi_places::{parse_countries, possible_meanings};

use super::explain::PolicyArgs;
pub use super::input::Input;

/// What stands just before each place where this word was typed. A word after `--` is taken as it is, and has none.
pub fn words_before(word: impl AsRef<OsStr>) -> Vec<String> {
    let arguments = Vec::from_iter(std::env::args_os().take_while(|argument| argument != "--"));
    let pairs = arguments.array_windows().filter(|[_, argument]| argument == word.as_ref());
    pairs.map(|[before, _]| before.to_string_lossy().into()).collect()
}

/// Without quotes, the shell hands over the end of an option's value as something to send. Says if this may be that.
pub fn as_policy(word: &Path, policy: &PolicyArgs, is_like: impl Fn(&Path) -> bool) -> Option<String> {
    let (before, text) = (words_before(word), word.to_string_lossy());
    let names_countries =
        || !possible_meanings(&text).is_empty() || parse_countries(&text).is_ok_and(|named| !named.is_empty());
    let may_go_on =
        |list: &&str| names_countries() || list.ends_with(',') || parse_countries(&format!("{list} {text}")).is_ok();
    let list = before.iter().filter_map(|before| policy.list_in(before)).find(may_go_on);
    let is_area = before.iter().filter_map(|before| policy.area_in(before)).any(is_like);
    list.map(|list| format!("{text:?} may be the rest of the list {list:?}"))
        .or_else(|| is_area.then(|| format!("{text:?} may be another area's file")))
}

/// Refuses a path that may have been meant as part of the policy.
pub fn check_paths(paths: &[PathBuf], policy: &PolicyArgs) -> Result<(), BadInput> {
    let arguments = Vec::from_iter(std::env::args_os());
    let is_policy = |word: &str| policy.list_in(word).is_some() || policy.area_in(word).is_some();
    let followers = arguments.array_windows().filter(|[before, _]| is_policy(&before.to_string_lossy()));
    let mut followers = followers.filter_map(|[_, word]| paths.iter().find(|path| path.as_os_str() == word));
    let ending = |path: &Path| path.extension().map(OsStr::to_ascii_lowercase);
    let doubt = followers.find_map(|path| {
        let is_json = ending(path).is_some_and(|ending| ending == "geojson" || ending == "json");
        as_policy(path, policy, |area| !path.is_dir() && (is_json || ending(area) == ending(path)))
    });
    // A pattern such as `zones/*` may put other files between two areas.
    let later_area = |(place, word): (usize, &std::ffi::OsString)| {
        let area = ending(policy.area_in(&word.to_string_lossy())?);
        let mut run =
            arguments[place + 1..].iter().map_while(|word| paths.iter().find(|path| path.as_os_str() == word));
        run.find(|path| {
            !path.is_dir() && ending(path).is_some_and(|its| its == "geojson" || its == "json" || Some(its) == area)
        })
    };
    let later_area = arguments.iter().enumerate().find_map(later_area);
    let doubt = doubt.or(later_area.map(|path| format!("{path:?} may be another area's file")));
    let advice = "put an option's words in quotes, give each area its own --never-area, or put -- before what you send";
    doubt.map_or(Ok(()), |doubt| Err(BadInput(format!("{doubt}, and not something to send: {advice}"))))
}
